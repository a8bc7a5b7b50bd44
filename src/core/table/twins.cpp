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
  for (const Home home : page->at[place_of(row)].homes) {
    if (home.catalog != no_catalog) homes.push_back(home);
  }
  if (homes.size() < 2 || further_homes_.empty()) return homes;
  if (const auto further = further_homes_.find(row); further != further_homes_.end()) {
    homes.insert(homes.end(), further->second.begin(), further->second.end());
  }
  return homes;
}

void Twins::store(PrefixId row, const Homes& homes) {
  Page& page = grow_to(page_of(row));
  std::array<Home, 2>& first = page.at[place_of(row)].homes = {};
  std::copy_n(homes.begin(), std::min(homes.size(), first.size()), first.begin());
  if (homes.size() > first.size()) {
    further_homes_[row].assign(homes.begin() + std::ssize(first), homes.end());
  } else if (!further_homes_.empty()) {
    further_homes_.erase(row);
  }
  page.places = (page.places & ~bit(place_of(row))) | (homes.empty() ? 0 : bit(place_of(row)));
  if ((page.places | page.annexed) == 0) pages_[page_of(row)].reset();
}

std::optional<Entry> Twins::leave_by(PrefixId row, CatalogId catalog) {
  if (find(page_of(row)) == nullptr) return std::nullopt;
  std::array<Home, 2>& first = pages_[page_of(row)]->at[place_of(row)].homes;
  if (first[1].catalog == catalog) std::swap(first[0], first[1]);
  if (first[0].catalog == catalog) return first[0].entry;
  Homes homes = homes_of(row);
  const auto found = std::ranges::find(homes, catalog, &Home::catalog);
  if (found == homes.end()) return std::nullopt;
  std::swap(homes.front(), *found);
  store(row, homes);
  return homes.front().entry;
}

void Twins::add_home(PrefixId row, Home home) {
  Homes homes = homes_of(row);
  homes.push_back(home);
  store(row, homes);
}

bool Twins::remove_home(PrefixId row, CatalogId catalog) {
  Homes homes = homes_of(row);
  homes.erase(std::ranges::find(homes, catalog, &Home::catalog));
  store(row, homes);
  return !homes.empty();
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
