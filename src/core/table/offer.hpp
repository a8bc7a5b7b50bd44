#pragma once

#include <cstring>
#include <vector>

#include "core/table/ids.hpp"
#include "core/table/packed_attributes.hpp"

namespace kestrel {

enum class Rejection : std::uint8_t {
  none,
  own_as,
  as_set,
  as_zero,
  empty_path,
  bad_next_hop,
  unresolved_next_hop,
  route_leak,
  reflection_loop,
  filter,
};

// To whom a route may go. Each level includes those before it, except the last.
enum class Reach : std::uint8_t { nobody, internal, customers, everyone, default_route_takers };

// What import made of a route.
struct Assessment {
  std::uint32_t preference = 0;
  Slot source = local_slot;
  Rejection rejection = Rejection::none;
  Reach reach = Reach::nobody;
};

// A view of one neighbor's attribute set with its assessment. Any number of prefixes share one.
//
// The words are: the assessment (two); the effective attributes' size, with the origin; the
// effective attributes; and, only if a filter changed them, the attributes as received.
class Offer {
 public:
  using Words = PackedAttributes::Words;

  explicit Offer(Words words) : words_{words} {}
  // `filtered` is null if no filter changed the attributes.
  static void pack(Assessment assessment, const Attributes& received, const Attributes* filtered,
                   const Address& neighbor, std::vector<std::uint32_t>& out);

  [[nodiscard]] Words words() const { return words_; }
  [[nodiscard]] Assessment assessment() const {
    Assessment assessment;
    std::memcpy(static_cast<void*>(&assessment), words_.data(), sizeof(assessment));
    return assessment;
  }
  [[nodiscard]] Slot source() const { return assessment().source; }
  [[nodiscard]] bool is_eligible() const { return assessment().rejection == Rejection::none; }
  [[nodiscard]] Origin origin() const { return static_cast<Origin>(words_[2] & 3); }

  // After the import filter.
  [[nodiscard]] PackedAttributes attributes() const {
    return PackedAttributes{words_.subspan(header_words, effective_words())};
  }
  [[nodiscard]] PackedAttributes received() const {
    const Words rest = words_.subspan(header_words + effective_words());
    return rest.empty() ? attributes() : PackedAttributes{rest};
  }

 private:
  static constexpr std::size_t header_words = 3;
  static_assert(sizeof(Assessment) == 8);

  [[nodiscard]] std::size_t effective_words() const { return words_[2] >> 2; }

  Words words_;
};

inline void Offer::pack(Assessment assessment, const Attributes& received,
                        const Attributes* filtered, const Address& neighbor,
                        std::vector<std::uint32_t>& out) {
  const Attributes& effective = filtered != nullptr ? *filtered : received;
  out.resize(header_words);
  std::memcpy(out.data(), &assessment, sizeof(assessment));
  PackedAttributes::pack(effective, neighbor, out);
  out[2] = static_cast<std::uint32_t>((out.size() - header_words) << 2) |
           static_cast<std::uint32_t>(effective.origin);
  if (filtered != nullptr) PackedAttributes::pack(received, neighbor, out);
}

}  // namespace kestrel
