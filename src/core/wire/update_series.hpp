#pragma once

#include <optional>

#include "core/base/buffer.hpp"
#include "core/wire/nlri.hpp"

namespace kestrel {

// Recognizes UPDATEs that differ from a given one only in their prefixes and communities, as those
// of one origin do. Comparing their bytes is much cheaper than decoding and judging them.
class UpdateSeries {
 public:
  struct Member {
    Nlri nlri;  // well-formed, and not empty
    Bytes communities;
  };

  // `body` must have decoded without a fault. If it is not a plain announcement with communities,
  // nothing will match.
  void begin(Bytes body, Family family);
  void end() { is_open_ = false; }
  [[nodiscard]] std::optional<Member> match(Bytes body) const {
    return is_open_ ? compare(body) : std::nullopt;
  }

 private:
  [[nodiscard]] std::optional<Member> compare(Bytes body) const;

  bool is_open_ = false;
  Family family_ = Family::ipv4;
  std::uint8_t communities_flags_ = 0;
  Buffer mp_reach_lead_;  // the attribute's value up to its prefixes; empty in the classic form
  Buffer before_communities_;
  Buffer after_communities_;
};

}  // namespace kestrel
