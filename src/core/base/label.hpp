#pragma once

#include <algorithm>
#include <cstring>
#include <ranges>

#include "core/base/attributes.hpp"
#include "core/base/bytes.hpp"

namespace kestrel {

// The communities that a prefix usually carries whichever way it comes, in wire form. They are
// stored once beside the prefix, and a *labelled* offer lists only those that follow them. So all
// the attribute sets of an origin that differ in nothing else are one offer, and one decision.
//
// None of them is well-known, so nothing but an operator's filter ever reads them.
//
// A catalog's labels may go on with a mark and a *tail*: the last ASes of the prefix's path. An
// offer then leaves both parts to the label, and is *tailed*, or it leaves neither.
using Label = Bytes;

inline constexpr std::size_t community_size = 4;
inline constexpr std::size_t most_communities_in_a_label = 32;
inline constexpr std::size_t largest_label = most_communities_in_a_label * community_size;
inline constexpr std::uint32_t tail_mark = 0xffffffff;
inline constexpr std::size_t longest_tail_in_a_label = 32;

constexpr bool is_well_known(Community community) { return community >= Community{0xffff0000}; }

inline bool can_be_label(Bytes communities) {
  if (communities.size() > largest_label || communities.size() % community_size != 0) return false;
  for (std::size_t at = 0; at < communities.size(); at += community_size) {
    if (is_well_known(Community{load_big_u32(&communities[at])})) return false;
  }
  return true;
}

// Communities or AS numbers in wire form.
inline auto words_in(Bytes bytes) {
  return std::views::iota(0UZ, bytes.size() / community_size) |
         std::views::transform(
             [bytes](std::size_t at) { return load_big_u32(&bytes[at * community_size]); });
}

struct LabelParts {
  Bytes communities;
  Bytes tail;
};

inline LabelParts parts_of(Label label) {
  for (std::size_t at = 0; at < label.size(); at += community_size) {
    if (load_big_u32(&label[at]) == tail_mark) {
      return {label.first(at), label.subspan(at + community_size)};
    }
  }
  return {label, {}};
}

inline bool has_tail(Label label) { return !parts_of(label).tail.empty(); }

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

inline void add_label_to(Attributes& route, Label label) {
  if (label.empty()) return;
  const auto [communities, tail] = parts_of(label);
  route.communities.insert(route.communities.begin(), words_in(communities).size(), Community{});
  std::ranges::transform(words_in(communities), route.communities.begin(),
                         [](std::uint32_t word) { return Community{word}; });
  for (const std::uint32_t asn : words_in(tail)) route.path.push_back(Asn{asn});
}

// The route must have it.
inline void take_label_from(Attributes& route, Label label) {
  const auto [communities, tail] = parts_of(label);
  route.communities.erase(route.communities.begin(),
                          route.communities.begin() + std::ssize(words_in(communities)));
  route.path.resize(route.path.size() - words_in(tail).size());
}

}  // namespace kestrel
