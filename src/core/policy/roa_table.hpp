#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <optional>
#include <span>

#include "core/policy/aspa_table.hpp"
#include "core/policy/prefix_list.hpp"

namespace kestrel {

// From one cache or file: several times today's RPKI.
inline constexpr std::size_t max_rpki_records = 8'000'000;

// One validated RPKI record: `asn` may originate `prefix`, and its parts up to `max_length`.
struct Roa {
  Prefix prefix;
  std::uint8_t max_length = 0;
  Asn asn{};

  auto operator<=>(const Roa&) const = default;
};

enum class Validity : std::uint8_t { valid, invalid, not_found };

// Origin validation (RFC 6811) against an immutable set of records. It carries the ASPA records of
// the same moment, so that all of RPKI reaches the router as one value.
class RoaTable {
 public:
  explicit RoaTable(std::span<const Roa> records);
  // A successor to `previous`, which differs from it in no records but `changed`.
  RoaTable(std::span<const Roa> records, const std::shared_ptr<const RoaTable>& previous,
           std::span<const Roa> changed);
  // The records of `table`, from which some are to be left out. It takes only a bit for each.
  explicit RoaTable(const std::shared_ptr<const RoaTable>& table);
  // For such a table. Returns whether it had the record.
  bool leave_out(const Roa& roa);

  // The finished table, with these ASPA records.
  [[nodiscard]] std::shared_ptr<const RoaTable> with(std::shared_ptr<const AspaTable> aspas) && {
    aspas_ = std::move(aspas);
    return std::make_shared<const RoaTable>(std::move(*this));
  }
  [[nodiscard]] const std::shared_ptr<const AspaTable>& aspas() const { return aspas_; }

  // Some prefixes, each with an origin.
  class Routes {
   public:
    void add(const Prefix& prefix, Asn origin) { digests_.insert(digest(prefix, origin)); }
    [[nodiscard]] bool has(const Prefix& prefix, Asn origin) const {
      return digests_.contains(digest(prefix, origin));
    }

   private:
    static std::size_t digest(const Prefix& prefix, Asn origin);

    boost::unordered_flat_set<std::size_t> digests_;
  };
  // Stands in for the first records. A route that needs them is refused meanwhile, unless it was in
  // use before. Then it is not-found.
  explicit RoaTable(Routes in_use) : RoaTable{std::span<const Roa>{}} {
    in_use_ = std::move(in_use);
  }
  // The same after a start.
  static const std::shared_ptr<const RoaTable>& awaited() {
    static const auto table = std::make_shared<const RoaTable>(Routes{});
    return table;
  }
  [[nodiscard]] bool is_awaited() const { return in_use_.has_value(); }
  [[nodiscard]] bool keeps_waiting(const Prefix& prefix, Asn origin) const {
    return in_use_ && !in_use_->has(prefix, origin);
  }

  // The prefixes whose validity may have changed, or null if this is no successor to `earlier`.
  [[nodiscard]] std::shared_ptr<const PrefixList> changes_since(const RoaTable& earlier) const {
    return previous_.lock().get() == &earlier ? changes_ : nullptr;
  }

  [[nodiscard]] Validity validate(const Prefix& prefix, Asn origin,
                                  bool at_any_length = false) const;
  // At most so many of the records that cover the prefix, the widest first.
  [[nodiscard]] std::vector<Roa> covering(const Prefix& prefix, std::size_t most) const;
  void prefetch(const Prefix& prefix, IndexLevel level) const { index_.prefetch(prefix, level); }
  [[nodiscard]] std::size_t size() const {
    return whole_ ? std::ranges::count(is_left_out_, false) : index_.size();
  }

 private:
  // Unaligned, so that an IPv4 entry takes 16 bytes.
  struct Grant {
    std::array<std::uint8_t, 4> asn;
    std::uint8_t max_length;

    auto operator<=>(const Grant&) const = default;
  };

  CoveringIndex<Grant> index_;
  std::shared_ptr<const AspaTable> aspas_ = AspaTable::none();
  std::shared_ptr<const RoaTable> whole_;  // if set, its index serves
  std::vector<bool> is_left_out_;          // by position in that
  std::weak_ptr<const RoaTable> previous_;
  std::shared_ptr<const PrefixList> changes_;
  std::optional<Routes> in_use_;
};

}  // namespace kestrel
