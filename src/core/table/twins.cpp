#include "core/table/twins.hpp"

namespace kestrel {

Twins::Page& Twins::grow_to(PageId page) {
  pages_.grow_to(page + 1);
  if (!pages_[page]) pages_[page] = std::make_unique<Page>();
  return *pages_[page];
}

Homes Twins::homes_of(PrefixId row) const {
  Homes homes;
  const Page* page = find(page_of(row));
  if (page == nullptr) return homes;
  const Place& place = page->at[place_of(row)];
  for (const Home home : place.homes) {
    if (home.catalog != no_catalog) homes.push_back(home);
  }
  for (std::uint32_t link = place.further; link != 0; link = further_[link].next) {
    homes.push_back(further_[link].home);
  }
  return homes;
}

std::optional<Entry> Twins::leave_by(PrefixId row, CatalogId catalog) {
  if (find(page_of(row)) == nullptr) return std::nullopt;
  Place& place = pages_[page_of(row)]->at[place_of(row)];
  auto& [first, second] = place.homes;
  if (second.catalog == catalog) std::swap(first, second);
  for (std::uint32_t link = place.further; first.catalog != catalog; link = further_[link].next) {
    if (link == 0) return std::nullopt;
    if (further_[link].home.catalog == catalog) std::swap(first, further_[link].home);
  }
  return first.entry;
}

void Twins::add_home(PrefixId row, Home home) {
  Page& page = grow_to(page_of(row));
  page.places |= bit(place_of(row));
  Place& place = page.at[place_of(row)];
  if (place.homes_added < countless) ++place.homes_added;
  most_homes_ = std::max<unsigned>(most_homes_, place.homes_added);
  if (auto& [first, second] = place.homes; second.catalog == no_catalog) {
    (first.catalog == no_catalog ? first : second) = home;
    return;
  }
  if (vacant_ == 0) {
    vacant_ = static_cast<std::uint32_t>(further_.size());
    further_.emplace_back();
  }
  const std::uint32_t link = std::exchange(vacant_, further_[vacant_].next);
  further_[link] = {home, std::exchange(place.further, link)};
}

bool Twins::remove_home(PrefixId row, CatalogId catalog) {
  leave_by(row, catalog);
  Page& page = *pages_[page_of(row)];
  Place& place = page.at[place_of(row)];
  auto& [first, second] = place.homes;
  first = std::exchange(second, {});
  if (const std::uint32_t link = place.further; link != 0) {
    second = further_[link].home;
    place.further = std::exchange(further_[link].next, std::exchange(vacant_, link));
  }
  if (first.catalog != no_catalog) return true;
  place.homes_added = 0;
  page.places &= ~bit(place_of(row));
  page.with_several_labels &= page.places;
  if ((page.places | page.annexed) == 0) pages_[page_of(row)].reset();
  return false;
}

PrefixId Twins::annex(PrefixIndex& prefixes, PrefixId id) {
  auto open =
      std::ranges::find_if(open_annexes_, [&](PageId page) { return prefixes.suits(page, id); });
  if (open == open_annexes_.end())
    open = open_annexes_.insert(open, prefixes.add_page_of_copies(id));
  Page& page = grow_to(*open);
  const PrefixId row = prefix_id(*open, lowest_bit(~page.annexed));
  page.annexed |= bit(place_of(row));
  if (~page.annexed == 0) open_annexes_.erase(open);
  page.at[place_of(row)].id = id;
  prefixes.copy(id, row);
  return row;
}

bool Twins::leave_annex(PrefixIndex& prefixes, PrefixId row) {
  const PageId id = page_of(row);
  PrefixMask& annexed = pages_[id]->annexed;
  if (~annexed == 0) open_annexes_.push_back(id);
  prefixes.erase_copy(row);
  annexed &= ~bit(place_of(row));
  if (annexed != 0) return false;
  std::erase(open_annexes_, id);
  pages_[id].reset();
  prefixes.remove_side_page(id);
  return true;
}

}  // namespace kestrel
