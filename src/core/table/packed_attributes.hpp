#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/label.hpp"

namespace kestrel {

// A next hop as an offer names it.
struct GivenHop {
  Address address;
  std::optional<Address> link_local;

  auto operator<=>(const GivenHop&) const = default;
};

// A view of attributes packed into words. On an Internet table they outweigh everything else, so
// what is absent takes no room, and neither does a next hop that is the neighbor's own address.
//
// The words are: a summary (flags and the path's length); the path; the optional fields that the
// flags announce, in the flags' order; and then communities to the end.
class PackedAttributes {
 public:
  using Words = std::span<const std::uint32_t>;

  explicit PackedAttributes(Words words) : words_{words} {}
  [[nodiscard]] static std::size_t most_words(const Attributes& attributes);
  // `out` must have room for that many. Returns the end of those written.
  static std::uint32_t* pack(const Attributes& attributes, const Address& neighbor,
                             std::uint32_t* out);
  void unpack(const Address& neighbor, Attributes& attributes) const;

  // Appends the words up to the communities, with `tail` in place of the path's last `dropped`.
  void append_up_to_communities(std::size_t dropped, Bytes tail,
                                std::vector<std::uint32_t>& out) const;

  [[nodiscard]] Words words() const { return words_; }
  [[nodiscard]] Words communities() const;
  [[nodiscard]] Words large_communities() const;  // three words each
  [[nodiscard]] Bytes opaque() const;
  [[nodiscard]] GivenHop next_hop(const Address& neighbor) const;

  // What the decision and the choice of recipients need, without unpacking.
  [[nodiscard]] Words path() const { return words_.subspan(1, words_[0] >> path_length_shift); }
  [[nodiscard]] std::uint32_t med() const { return has(has_med) ? words_[offset_of(has_med)] : 0; }
  [[nodiscard]] std::optional<RouterId> originator() const {
    if (!has(has_originator)) return std::nullopt;
    return RouterId{words_[offset_of(has_originator)]};
  }
  [[nodiscard]] std::uint32_t cluster_list_length() const {
    return has(has_cluster_list) ? words_[offset_of(has_cluster_list)] : 0;
  }

 private:
  // Fields of one word come first, so that their offsets follow from the flags.
  static constexpr std::uint32_t has_med = 1U << 0;
  static constexpr std::uint32_t has_originator = 1U << 1;
  static constexpr std::uint32_t has_cluster_list = 1U << 2;
  static constexpr std::uint32_t has_local_pref = 1U << 3;
  static constexpr std::uint32_t has_otc = 1U << 4;
  static constexpr std::uint32_t has_ipv4_next_hop = 1U << 5;
  static constexpr std::uint32_t has_ipv6_next_hop = 1U << 6;
  static constexpr std::uint32_t has_link_local = 1U << 7;
  static constexpr std::uint32_t has_large_communities = 1U << 8;
  static constexpr std::uint32_t has_opaque = 1U << 9;
  static constexpr std::uint32_t maps_next_hop = 1U << 10;
  static constexpr unsigned origin_shift = 11;
  static constexpr unsigned partial_shift = 13;
  static constexpr unsigned path_length_shift = 16;

  [[nodiscard]] bool has(std::uint32_t flag) const { return (words_[0] & flag) != 0; }
  [[nodiscard]] std::size_t offset_of(std::uint32_t flag) const {
    return 1 + path().size() + (flag > has_med && has(has_med) ? 1 : 0) +
           (flag > has_originator && has(has_originator) ? 1 : 0);
  }

  [[nodiscard]] std::size_t offset_of_next_hop() const;
  [[nodiscard]] std::size_t offset_of_large_communities() const;

  Words words_;
};

}  // namespace kestrel
