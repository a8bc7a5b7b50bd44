#pragma once

#include <optional>

#include "core/output/staleness.hpp"

namespace kestrel {

// Some prefixes may be due other paths.
struct PathNews {
  enum class Kind : std::uint8_t { offer, installed_route, end_of_wait, lone };

  Kind kind = Kind::offer;
  PrefixGroup ids;
  Staleness staleness;
  std::optional<Slot> successor{};  // the source of a newly installed route

  [[nodiscard]] bool may_join(const PathNews& other) const {
    return ids.page == other.ids.page && kind == other.kind && staleness == other.staleness &&
           successor == other.successor;
  }
};

}  // namespace kestrel
