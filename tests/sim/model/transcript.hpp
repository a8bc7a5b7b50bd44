#pragma once

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "core/base/time.hpp"
#include "sim/model/group_book.hpp"

namespace kestrel::sim {

struct PrefixHash {
  std::size_t operator()(const Prefix& prefix) const {
    const Bytes bytes = prefix.address().bytes();
    return std::hash<std::string_view>{}(
               {reinterpret_cast<const char*>(bytes.data()), bytes.size()}) +
           prefix.length();
  }
};

template <typename Value>
using ByPrefix = boost::unordered_flat_map<Prefix, Value, PrefixHash>;

// What one direction of a connection has said, as read off its bytes.
struct Transcript {
  using SharedAttributes = std::shared_ptr<const Attributes>;

  struct Statement {
    std::size_t end = 0;  // in the stream
    std::vector<Prefix> prefixes;
    SharedAttributes attributes;  // null withdraws them
    std::optional<Family> refresh;
  };
  struct Told {
    SharedAttributes attributes;
    const NeighborPlan* from = nullptr;
    Instant must_go_by = never;   // once the session that it came by has ended
    bool is_owed_again = false;   // after a refresh request
    Instant stale_since = never;  // when it was first seen not to be the installed route
    // Promise 2's, from when the offer behind it ended.
    Instant deadline = never;
    // Earlier sources of the very same route. Until the router has had time to send, it may still
    // count the route as theirs.
    std::vector<const NeighborPlan*> earlier;

    [[nodiscard]] bool came_from(const NeighborPlan* source) const {
      return from == source || std::ranges::count(earlier, source) > 0;
    }
    void credit_to(const NeighborPlan* source) {
      if (source != from && std::ranges::count(earlier, from) == 0) earlier.push_back(from);
      from = source;
      must_go_by = never;
    }
  };

  std::size_t parsed = 0;
  ByPrefix<Told> told;  // as of the last message encoded
  std::list<Statement> under_way;
  ByPrefix<SharedAttributes> heard;  // as of the last message read
  PerFamily<unsigned> ends_of_rib;
  std::optional<std::uint32_t> group_limit;  // that its OPEN sets for the other direction
  std::unique_ptr<GroupBook> groups;         // from the first such message
};

}  // namespace kestrel::sim
