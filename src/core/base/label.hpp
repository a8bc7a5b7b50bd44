#pragma once

#include <algorithm>
#include <cstring>

#include "core/base/attributes.hpp"
#include "core/base/bytes.hpp"

namespace kestrel {

// The communities that a prefix usually carries whichever way it comes, in wire form. They are
// stored once beside the prefix, and a *labelled* offer lists only those that follow them. So all
// the attribute sets of an origin that differ in nothing else are one offer, and one decision.
//
// A label has no well-known community, so nothing but an operator's filter ever reads one.
using Label = Bytes;

inline constexpr std::size_t community_size = 4;
inline constexpr std::size_t most_communities_in_a_label = 32;
inline constexpr std::size_t largest_label = most_communities_in_a_label * community_size;

constexpr bool is_well_known(Community community) { return community >= Community{0xffff0000}; }

inline bool can_be_label(Bytes communities) {
  if (communities.size() > largest_label || communities.size() % community_size != 0) return false;
  for (std::size_t at = 0; at < communities.size(); at += community_size) {
    if (is_well_known(Community{load_big_u32(&communities[at])})) return false;
  }
  return true;
}

// Labels are short, so this beats a call of memcmp.
inline bool starts_with(Bytes communities, Label label) {
  if (communities.size() < label.size()) return false;
  for (std::size_t at = 0; at < label.size(); at += community_size) {
    if (std::memcmp(&communities[at], &label[at], community_size) != 0) return false;
  }
  return true;
}

inline bool is_same_label(Label one, Label other) {
  return one.size() == other.size() && starts_with(one, other);
}

inline void prepend(Label label, std::vector<Community>& communities) {
  if (label.empty()) return;
  communities.insert(communities.begin(), label.size() / community_size, Community{});
  for (std::size_t at = 0; at < label.size(); at += community_size) {
    communities[at / community_size] = Community{load_big_u32(&label[at])};
  }
}

}  // namespace kestrel
