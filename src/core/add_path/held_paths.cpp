#include "core/add_path/held_paths.hpp"

#include <algorithm>
#include <utility>

#include "core/base/effort.hpp"

namespace kestrel {

HeldPaths::Page& HeldPaths::make_room(PageId id, std::size_t cells) {
  Page* page = find(id);
  if (page == nullptr) page = found_ = &pages_[id];
  if (cells > page->layers.size()) {
    // A refusal ends the session after this round.
    budget_.take(payer_, (cells - page->layers.size()) * sizeof(Layer));
    page->layers.reserve(cells);
    page->layers.resize(cells);
  }
  return *page;
}

void HeldPaths::free_if_empty(PageId id) {
  const Page& page = *find(id);
  if (page.held != 0) return;
  budget_.give_back(payer_, page.layers.size() * sizeof(Layer));
  pages_.erase(id);
  found_ = nullptr;
  shrink_if_sparse(pages_);
}

std::size_t HeldPaths::count_in(PrefixGroup ids) const {
  std::size_t count = 0;
  for (const Layer& layer : layers_of(ids.page)) count += count_bits(layer.used & ids.prefixes);
  return count;
}

PrefixMask HeldPaths::like_the_first(PrefixGroup ids) const {
  for (const Layer& layer : layers_of(ids.page))
    keep_alike(ids.prefixes, [&](unsigned place) { return layer.cells[place]; });
  return ids.prefixes;
}

PrefixMask HeldPaths::agreement_with(const HeldPaths& other, PrefixGroup ids) const {
  static constexpr Layer nothing{};
  const auto ours = layers_of(ids.page);
  const auto theirs = other.layers_of(ids.page);
  for (std::size_t cell = 0; cell < std::max(ours.size(), theirs.size()); ++cell) {
    const Layer& one = cell < ours.size() ? ours[cell] : nothing;
    const Layer& another = cell < theirs.size() ? theirs[cell] : nothing;
    ids.prefixes &= ~(one.used ^ another.used);
    for (const unsigned place : SetBits{ids.prefixes & one.used}) {
      if (one.cells[place] != another.cells[place]) ids.prefixes &= ~bit(place);
    }
  }
  return ids.prefixes;
}

void HeldPaths::copy(const HeldPaths& other, PrefixGroup ids) {
  const PrefixMask held = other.prefixes_in(ids.page) & ids.prefixes;
  forget({ids.page, ids.prefixes & ~held});
  if (held == 0) return;
  auto theirs = other.layers_of(ids.page);
  while ((theirs.back().used & held) == 0) theirs = theirs.first(theirs.size() - 1);
  effort::spend(4 + theirs.size() * count_bits(held) / 8);
  Page& page = make_room(ids.page, theirs.size());
  for (std::size_t cell = 0; Layer & layer : page.layers) {
    const PrefixMask used = cell < theirs.size() ? theirs[cell].used & held : 0;
    empty(layer, held & ~used);
    for (const unsigned place : SetBits{used}) layer.cells[place] = theirs[cell].cells[place];
    count_ += count_bits(used & ~layer.used);
    layer.used |= used;
    ++cell;
  }
  page.held |= held;
}

void HeldPaths::empty(Layer& layer, PrefixMask places) {
  for (const unsigned place : SetBits{places & layer.used}) layer.cells[place] = {};
  count_ -= count_bits(places & layer.used);
  layer.used &= ~places;
}

void HeldPaths::forget(PrefixGroup ids) {
  if ((prefixes_in(ids.page) & ids.prefixes) == 0) return;
  Page& page = *find(ids.page);
  for (Layer& layer : page.layers) empty(layer, ids.prefixes);
  page.held &= ~ids.prefixes;
  free_if_empty(ids.page);
}

void HeldPaths::set(PrefixId id, std::size_t cell, Cell path) {
  Page& page = make_room(page_of(id), cell + 1);
  if (std::exchange(page.layers[cell].cells[place_of(id)], path).is_empty()) ++count_;
  page.layers[cell].used |= bit(place_of(id));
  page.held |= bit(place_of(id));
}

void HeldPaths::clear(PrefixId id, std::size_t cell) {
  Page& page = *find(page_of(id));
  empty(page.layers[cell], bit(place_of(id)));
  page.held = 0;
  for (const Layer& layer : page.layers) page.held |= layer.used;
  free_if_empty(page_of(id));
}

void HeldPaths::mark_for_resending(PageId page) {
  if (prefixes_in(page) == 0) return;
  for (Layer& layer : find(page)->layers) {
    for (const unsigned place : SetBits{layer.used}) {
      Cell& cell = layer.cells[place];
      cell.digest = std::max(cell.digest & ~Cell::is_current, Cell::unknown_digest);
    }
  }
}

}  // namespace kestrel
