#pragma once

#include "core/base/file_descriptor.hpp"
#include "core/fib/inheritance.hpp"
#include "core/fib/nexthop_ids.hpp"

namespace kestrel::kernel {

// The sole right to the routes of one protocol number in one table, and to a range of nexthop ids,
// until this is destroyed or the process dies.
class Ownership {
 public:
  // Throws, with the cause, if another process has the right or we lack the privilege.
  explicit Ownership(const FibConfig& config);

  [[nodiscard]] NexthopRange range() const { return range_; }
  // Removes every such route, and our nexthops that no other route uses. Returns only when the
  // kernel lists none any more, with the number of routes that there were.
  std::size_t sweep() const;  // NOLINT(*-use-nodiscard): the count is only for the log
  // A stray has another metric than this configuration gives it, so it cannot be replaced in place.
  enum class Strays : bool { refused, ignored };
  // Lists the same, for KernelTable::adopt(). Null if a stray is refused. The seed must be secret.
  [[nodiscard]] std::unique_ptr<Inheritance> list(std::uint64_t seed, Strays strays) const;

 private:
  FibConfig config_;
  NexthopRange range_;
  FileDescriptor table_lock_;
  FileDescriptor range_lock_;
};

// The tables and protocols in which daemons that no longer run have left routes. Those are known by
// their nexthop objects, whose ids follow from the table and the protocol.
std::vector<FibConfig> abandoned_places();

}  // namespace kestrel::kernel
