#include "core/table/packed_attributes.hpp"

#include <cassert>
#include <cstring>

#include "core/wire/attribute_types.hpp"

namespace kestrel {
namespace {

constexpr std::size_t words_for(std::size_t bytes) { return (bytes + 3) / 4; }

class WordWriter {
 public:
  explicit WordWriter(std::uint32_t* out) : at_{out} {}

  template <typename Items>
  void items(const Items& values) {
    if (values.empty()) return;
    const std::size_t bytes = values.size() * sizeof(values[0]);
    if (sizeof(values[0]) % sizeof(*at_) != 0) at_[words_for(bytes) - 1] = 0;
    std::memcpy(at_, values.data(), bytes);
    at_ += words_for(bytes);
  }

  // These return the flag if they wrote the field.
  template <typename Number>
  std::uint32_t number(std::uint32_t flag, const std::optional<Number>& value) {
    if (!value) return 0;
    *at_++ = static_cast<std::uint32_t>(*value);
    return flag;
  }
  template <typename Item>
  std::uint32_t list(std::uint32_t flag, const std::vector<Item>& values) {
    if (values.empty()) return 0;
    *at_++ = static_cast<std::uint32_t>(values.size());
    items(values);
    return flag;
  }
  std::uint32_t address(std::uint32_t flag, const Address& value) {
    items(value.bytes());
    return flag;
  }
  [[nodiscard]] std::uint32_t* end() const { return at_; }

 private:
  std::uint32_t* at_;
};

class WordReader {
 public:
  explicit WordReader(PackedAttributes::Words words) : rest_{words} {}

  template <typename Item>
  void items(std::size_t count, std::vector<Item>& values) {
    const auto* first = reinterpret_cast<const Item*>(rest_.data());
    values.assign(first, first + count);
    rest_ = rest_.subspan(words_for(count * sizeof(Item)));
  }
  template <typename Number>
  void number(bool present, std::optional<Number>& value) {
    value = present ? std::optional{Number{word()}} : std::nullopt;
  }
  template <typename Item>
  void list(bool present, std::vector<Item>& values) {
    if (present) {
      items(word(), values);
    } else {
      values.clear();
    }
  }
  Address address(Family family) {
    const Bytes bytes{reinterpret_cast<const std::uint8_t*>(rest_.data()), address_size(family)};
    rest_ = rest_.subspan(words_for(bytes.size()));
    return {family, bytes};
  }
  [[nodiscard]] std::size_t words_left() const { return rest_.size(); }

 private:
  std::uint32_t word() {
    const std::uint32_t first = rest_[0];
    rest_ = rest_.subspan(1);
    return first;
  }

  PackedAttributes::Words rest_;
};

}  // namespace

static_assert(std::ranges::max(attribute_rules, {}, &AttributeRule::partial_bit).partial_bit < 8,
              "the summary has room for three partial bits");

std::size_t PackedAttributes::most_words(const Attributes& attributes) {
  constexpr std::size_t in_other_fields = 16;
  return in_other_fields + attributes.path.size() + attributes.cluster_list.size() +
         words_for(attributes.large_communities.size() * sizeof(LargeCommunity) +
                   attributes.opaque.size()) +
         attributes.communities.size();
}

[[gnu::flatten]] std::uint32_t* PackedAttributes::pack(const Attributes& attributes,
                                                       const Address& neighbor,
                                                       std::uint32_t* out) {
  assert(attributes.path.size() <= 0xffff);
  WordWriter writer{out + 1};
  auto summary = static_cast<std::uint32_t>(attributes.path.size() << path_length_shift);
  summary |= static_cast<std::uint32_t>(attributes.origin) << origin_shift;
  summary |= std::uint32_t{attributes.partial} << partial_shift;
  writer.items(attributes.path);
  summary |= writer.number(has_med, attributes.med);
  summary |= writer.number(has_originator, attributes.originator);
  summary |= writer.list(has_cluster_list, attributes.cluster_list);
  summary |= writer.number(has_local_pref, attributes.local_pref);
  summary |= writer.number(has_otc, attributes.only_to_customer);
  if (const Address& hop = attributes.next_hop; hop != neighbor) {
    const std::uint32_t flag = hop.family() == Family::ipv4 ? has_ipv4_next_hop : has_ipv6_next_hop;
    summary |= hop == neighbor.mapped_to_ipv6() ? maps_next_hop : writer.address(flag, hop);
  }
  if (attributes.link_local_next_hop) {
    summary |= writer.address(has_link_local, *attributes.link_local_next_hop);
  }
  summary |= writer.list(has_large_communities, attributes.large_communities);
  summary |= writer.list(has_opaque, attributes.opaque);
  writer.items(attributes.communities);
  *out = summary;
  return writer.end();
}

std::size_t PackedAttributes::offset_of_next_hop() const {
  std::size_t at = offset_of(has_cluster_list);
  if (has(has_cluster_list)) at += 1 + words_[at];
  return at + (has(has_local_pref) ? 1 : 0) + (has(has_otc) ? 1 : 0);
}

GivenHop PackedAttributes::next_hop(const Address& neighbor) const {
  WordReader reader{words_.subspan(offset_of_next_hop())};
  GivenHop hop{has(maps_next_hop) ? neighbor.mapped_to_ipv6() : neighbor};
  if (has(has_ipv4_next_hop)) hop.address = reader.address(Family::ipv4);
  if (has(has_ipv6_next_hop)) hop.address = reader.address(Family::ipv6);
  if (has(has_link_local)) hop.link_local = reader.address(Family::ipv6);
  return hop;
}

std::size_t PackedAttributes::offset_of_large_communities() const {
  const auto words_if = [&](std::uint32_t flag, std::size_t count) {
    return has(flag) ? count : 0;
  };
  return offset_of_next_hop() + words_if(has_ipv4_next_hop, 1) + words_if(has_ipv6_next_hop, 4) +
         words_if(has_link_local, 4);
}

PackedAttributes::Words PackedAttributes::large_communities() const {
  if (!has(has_large_communities)) return {};
  const std::size_t at = offset_of_large_communities();
  return words_.subspan(at + 1, words_for(words_[at] * sizeof(LargeCommunity)));
}

Bytes PackedAttributes::opaque() const {
  if (!has(has_opaque)) return {};
  const std::size_t at = offset_of_large_communities() +
                         (has(has_large_communities) ? 1 + large_communities().size() : 0);
  return {reinterpret_cast<const std::uint8_t*>(&words_[at + 1]), words_[at]};
}

PackedAttributes::Words PackedAttributes::communities() const {
  std::size_t at = offset_of_large_communities();
  if (has(has_large_communities)) at += 1 + words_for(words_[at] * sizeof(LargeCommunity));
  if (has(has_opaque)) at += 1 + words_for(words_[at]);
  return words_.subspan(at);
}

void PackedAttributes::append_up_to_communities(std::size_t dropped, Bytes tail,
                                                std::vector<std::uint32_t>& out) const {
  if (dropped == 0 && tail.empty()) [[likely]] {
    out.insert(out.end(), words_.begin(), communities().begin());
    return;
  }
  const Words head = path().first(path().size() - dropped);
  const auto length = static_cast<std::uint32_t>(head.size() + words_in(tail).size());
  out.push_back(words_[0] % (1U << path_length_shift) | length << path_length_shift);
  out.insert(out.end(), head.begin(), head.end());
  std::ranges::copy(words_in(tail), std::back_inserter(out));
  out.insert(out.end(), path().end(), communities().begin());
}

[[gnu::flatten]] void PackedAttributes::unpack(const Address& neighbor,
                                               Attributes& attributes) const {
  WordReader reader{words_.subspan(1)};
  attributes.origin = static_cast<Origin>(words_[0] >> origin_shift & 3);
  attributes.partial = words_[0] >> partial_shift & 7;
  reader.items(path().size(), attributes.path);
  reader.number(has(has_med), attributes.med);
  reader.number(has(has_originator), attributes.originator);
  reader.list(has(has_cluster_list), attributes.cluster_list);
  reader.number(has(has_local_pref), attributes.local_pref);
  reader.number(has(has_otc), attributes.only_to_customer);
  attributes.next_hop = has(maps_next_hop) ? neighbor.mapped_to_ipv6() : neighbor;
  if (has(has_ipv4_next_hop)) attributes.next_hop = reader.address(Family::ipv4);
  if (has(has_ipv6_next_hop)) attributes.next_hop = reader.address(Family::ipv6);
  attributes.link_local_next_hop.reset();
  if (has(has_link_local)) attributes.link_local_next_hop = reader.address(Family::ipv6);
  reader.list(has(has_large_communities), attributes.large_communities);
  reader.list(has(has_opaque), attributes.opaque);
  reader.items(reader.words_left(), attributes.communities);
}

}  // namespace kestrel
