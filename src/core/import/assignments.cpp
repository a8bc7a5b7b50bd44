#include "core/import/assignments.hpp"

namespace kestrel {

Assignments::Ticket Assignments::ticket_for(Offer::Words words) {
  const Ticket last{static_cast<std::uint32_t>(wanted_.size() - 1)};
  if (std::ranges::equal(words, words_of(last))) return last;
  const std::uint32_t hash = table_.offers.hash(words);
  // One UPDATE's prefixes may alternate between labels, and each would copy its attributes.
  constexpr std::size_t many_words = 16 << 10;
  constexpr std::size_t look_back = 64;
  if (words_.size() > many_words) [[unlikely]] {
    for (auto at = std::to_underlying(last); at > 0 && at + look_back > wanted_.size(); --at) {
      if (wanted_[at].hash == hash && std::ranges::equal(words, words_of(Ticket{at})))
        return Ticket{at};
    }
  }
  wanted_.push_back(
      {static_cast<std::uint32_t>(words_.size()), static_cast<std::uint32_t>(words.size()), hash});
  words_.insert(words_.end(), words.begin(), words.end());
  return Ticket{std::to_underlying(last) + 1};
}

bool Assignments::install(Slot source, bool may_wait) {
  OfferStore& offers = table_.offers;
  // In one burst: a prefetch on its own waits for its page to be looked up.
  for (const Wanted& wanted :
       std::span{wanted_}.subspan(installed_parts_ == 0 ? 1 : wanted_.size()))
    offers.prefetch_index(wanted.hash);
  std::span<const Pending> part = pending_;
  const bool is_last = installed_parts_ == part_ends_.size();
  if (!is_last) part = part.first(part_ends_[installed_parts_]);
  if (installed_parts_ != 0) part = part.subspan(part_ends_[installed_parts_ - 1]);
  ++installed_parts_;
  const bool may_have_catalogs =
      table_.catalogs.size() != 0 && !table_.sources[source].takes_catalogs;
  bool has_room = true;
  for (auto [prefixes, page, ticket, family] : part) {
    OfferId offer = OfferId::none;
    if (ticket != Ticket::withdrawal && has_room) {
      if (may_have_catalogs)
        prefixes &= ~name_listed({page, prefixes & table_.listed(page)}, Offer{words_of(ticket)});
      if (prefixes == 0) continue;
      Wanted& wanted = wanted_[std::to_underlying(ticket)];
      if (wanted.number == 0) wanted.number = offers.intern(words_of(ticket), wanted.hash);
      has_room = wanted.number != 0;
      if (has_room) offers.note_heard(offer = offer_id(wanted.number, family));
    }
    edits_.push_back({prefixes, page, offer});
  }
  may_wait ? installer_.store_bulk(source, edits_) : installer_.store_news(source, edits_);
  edits_.clear();
  if (is_last) clear();
  return has_room;
}

void Assignments::clear() {
  pending_.clear();
  part_ends_.clear();
  part_start_ = 0;
  installed_parts_ = 0;
  words_.clear();
  wanted_.resize(1);
}

const Catalog* Assignments::cut_for(Slot source, PageId page) const {
  const CatalogId id = table_.catalogs.role(page).catalog;
  if (id == no_catalog) return nullptr;
  const Catalog& catalog = table_.catalogs[id];
  return !catalog.own_offer.empty() && Offer{catalog.own_offer}.source() == source ? &catalog
                                                                                   : nullptr;
}

// A route that enters here bears a catalog's name only if that was cut for it, since announcing it
// under the name discloses the catalog. Returns the prefixes for which that is so.
PrefixMask Assignments::name_listed(PrefixGroup ids, Offer offer) {
  PrefixMask named = 0;
  const auto try_home = [&](PrefixMask part, Label label, PrefixGroup places) {
    const Catalog* catalog = cut_for(offer.source(), places.page);
    if (catalog == nullptr || (named & part) != 0) return;
    const Offer own{catalog->own_offer};
    if (!std::ranges::equal(offer.spelled_out(label, whole_),
                            own.spelled_out(table_.prefixes.label(first_of(places)), listed_)))
      return;
    const OfferId id = table_.offers.intern(own.words(), catalog->family);
    if (id == OfferId::none) return;
    table_.offers.note_heard(id);
    edits_.push_back({places.prefixes, places.page, named_by(id, 0)});
    named |= part;
  };
  const PrefixMask twins = table_.twins.in_page(ids.page);
  if (cut_for(offer.source(), ids.page) == nullptr) ids.prefixes &= twins;
  table_.prefixes.labels(ids.page).for_each(ids.prefixes, [&](PrefixMask part, Label label) {
    try_home(part, label, {ids.page, part});
    for (const unsigned place : SetBits{part & twins & ~named}) {
      table_.twins.for_each_home(prefix_id(ids.page, place), [&](Twins::Home home) {
        if (home.number != 0) try_home(bit(place), label, group_of(home.place));
      });
    }
  });
  return named;
}

}  // namespace kestrel
