#pragma once

#include <cstring>
#include <vector>

#include "core/base/label.hpp"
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
  foreign_first_as,
  foreign_next_hop,
  takes_a_neighbor,
};

// To whom a route may go. Each level includes those before it, except the last four.
enum class Reach : std::uint8_t {
  nobody,
  internal,
  customers,
  everyone,
  default_route_takers,
  blackhole_takers,
  clients,        // of a route server
  chosen_clients  // as the route's control communities say
};

// The steps of a drain, in which a route that may go to everyone does not yet yield to one that may
// not. Else our providers would get a withdrawal before they had seen the tag.
enum class Linger : std::uint8_t {
  no,
  here,            // on this router
  in_our_as,       // and on our other routers
  for_our_routers  // as well, it yields to no internal route, and only internal neighbors see the
                   // tag
};

// What import made of a route.
struct Assessment {  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::uint32_t preference = 0;
  // Braces make these zero. GCC 12 cannot convert braces if such a field has a default.
  Slot source : 15;
  bool is_served : 1;             // a route server's client's or a feed's: no traffic of ours
  bool discards : 1;              // its traffic is dropped here
  bool is_blackhole_request : 1;  // one that all routers of our AS should honor
  Rejection rejection : 5;
  bool is_from_feed : 1;
  Linger linger : 2;
  Reach reach : 4;
  bool is_generated : 1;    // a colleague's default route that stands in for a learned one
  bool lacks_provider : 1;  // our own such route, while no provider offers that family

  [[nodiscard]] bool is_steered() const { return reach == Reach::chosen_clients; }
};

// A view of one neighbor's attribute set with its assessment. Any number of prefixes share one.
//
// The words are: the assessment (two); the effective attributes' size, with the origin, whether the
// offer is labelled or tailed, and how many communities a filter appended if it did nothing else;
// the effective attributes; and, only if a filter changed them otherwise, the attributes as
// received. A last word is for its catalog, if it has one.
class Offer {
 public:
  using Words = PackedAttributes::Words;

  explicit Offer(Words words) : words_{words} {}
  // `filtered` is null if no filter changed the attributes.
  static void pack(Assessment assessment, const Attributes& received, const Attributes* filtered,
                   const Address& neighbor, std::vector<std::uint32_t>& out);
  // The same into the start of `room`, which only ever grows.
  static Words pack_into(Assessment assessment, const Attributes& received,
                         const Attributes* filtered, const Address& neighbor,
                         std::vector<std::uint32_t>& room);

  [[nodiscard]] Words words() const { return words_; }
  [[nodiscard]] Assessment assessment() const {
    Assessment assessment{};
    std::memcpy(static_cast<void*>(&assessment), words_.data(), sizeof(assessment));
    return assessment;
  }
  [[nodiscard]] Slot source() const { return assessment().source; }
  [[nodiscard]] bool is_eligible() const { return assessment().rejection == Rejection::none; }
  [[nodiscard]] Origin origin() const { return static_cast<Origin>(words_[2] & 3); }

  // Each prefix's label comes before the communities that the offer lists. The table has the
  // labelled form of an offer wherever a prefix allows it, so equal routes have equal ids.
  [[nodiscard]] bool is_labelled() const { return (words_[2] & labelled_flag) != 0; }
  // It is labelled, and each prefix's tail follows the path that it has. Such an offer can be
  // ranked only against others like it, so a prefix's offers are all tailed, or none is.
  [[nodiscard]] bool is_tailed() const { return (words_[2] & tailed_flag) != 0; }
  // The leading communities that could be a label. Those that say who gets the route never are.
  [[nodiscard]] Words lead() const;
  // The offer, written to `out`, with others in place of the first `count` communities of its lead.
  Words replace_lead(std::size_t count, Bytes communities, bool is_labelled,
                     std::vector<std::uint32_t>& out) const {
    return replace(count, 0, {communities, {}}, is_labelled, out);
  }
  // The offer, written to `out`, with all that it has for a prefix with this label.
  Words spelled_out(Label label, std::vector<std::uint32_t>& out) const {
    return replace(0, 0, is_labelled() ? parts_of(label) : LabelParts{}, false, out);
  }
  // Whether the two differ in nothing but their leads. Neither may be labelled.
  [[nodiscard]] bool is_alike_but_for_lead(Offer other) const;
  // The form that the table has for a prefix with this label. It may be written to `out`.
  Words fitted_to(Label label, std::vector<std::uint32_t>& out) const;

  // The one under whose name it came, and may be passed on. Only a labelled offer has one, and
  // replace_lead() drops it.
  [[nodiscard]] CatalogId catalog() const {
    return (words_[2] & named_flag) != 0 ? static_cast<CatalogId>(words_.back()) : no_catalog;
  }
  // The offer, written to `out`, as a labelled one that bears no name.
  Words without_name(std::vector<std::uint32_t>& out) const {
    const Words kept = words_.first(size_without_catalog());
    out.assign(kept.begin(), kept.end());
    out[2] = (out[2] & ~named_flag) | labelled_flag;
    return out;
  }
  static void name_after(CatalogId catalog, std::vector<std::uint32_t>& words) {
    if ((words[2] & named_flag) == 0) words.emplace_back();
    words[2] |= named_flag;
    words.back() = catalog;
  }

  // After the import filter.
  [[nodiscard]] PackedAttributes attributes() const {
    return PackedAttributes{words_.subspan(header_words, effective_words())};
  }
  [[nodiscard]] PackedAttributes received() const {
    const Words rest =
        words_.first(size_without_catalog()).subspan(header_words + effective_words());
    return PackedAttributes{
        rest.empty() ? words_.subspan(header_words, effective_words() - appended()) : rest};
  }

 private:
  static constexpr std::size_t header_words = 3;
  static constexpr std::uint32_t labelled_flag = 4;
  static constexpr unsigned appended_shift = 3;
  static constexpr std::uint32_t most_appended = 0xff;
  static constexpr unsigned size_shift = 13;
  static constexpr std::uint32_t named_flag = 1U << 11;
  static constexpr std::uint32_t tailed_flag = 1U << 12;
  static_assert(sizeof(Assessment) == 8);

  // Takes so many communities from the front and ASes from the end, and adds others there.
  Words replace(std::size_t communities, std::size_t ases, LabelParts added, bool is_labelled,
                std::vector<std::uint32_t>& out) const;
  [[nodiscard]] std::size_t effective_words() const { return words_[2] >> size_shift; }
  [[nodiscard]] std::uint32_t appended() const {
    return words_[2] >> appended_shift & most_appended;
  }
  [[nodiscard]] bool has_copy_as_received() const {
    return size_without_catalog() > header_words + effective_words();
  }
  [[nodiscard]] std::size_t size_without_catalog() const {
    return words_.size() - ((words_[2] & named_flag) != 0 ? 1 : 0);
  }

  Words words_;
};

}  // namespace kestrel
