#include "core/add_path/held_paths.hpp"

#include <algorithm>
#include <utility>

#include "core/base/effort.hpp"

namespace kestrel {
namespace {

// With its part of a page's entry, but without its cells.
constexpr std::size_t bytes_for_a_layer = 64;

}  // namespace

HeldPaths::~HeldPaths() {
  for (auto& [id, page] : pages_) {
    for (const Layer& layer : page.layers) {
      if (layer.cells && layer.cells->borrower == this) layer.cells->borrower = nullptr;
    }
  }
}

PrefixMask HeldPaths::Layer::differing(const Layer& other, PrefixMask places) const {
  if (cells == other.cells) return 0;
  for (const unsigned place : SetBits{places}) {
    if (cells->by_place[place] == other.cells->by_place[place]) places &= ~bit(place);
  }
  return places;
}

// The old cells stay for those who have borrowed them, so the lender does not pay for its new ones.
HeldPaths::Cells& HeldPaths::edit(Layer& layer) {
  const Cells* const old = layer.cells.get();
  if (old != nullptr && old->use_count() == 1) return *layer.cells;
  Slot payer = payer_;
  if (old != nullptr && old->lender == this)
    payer = old->borrower != nullptr ? old->borrower->payer_ : local_slot;
  budget_.take(payer, sizeof(Cells));
  boost::intrusive_ptr<Cells> own{new Cells};
  if (old != nullptr) own->by_place = old->by_place;
  release(layer);
  return *(layer.cells = std::move(own));
}

void HeldPaths::release(Layer& layer) {
  if (!layer.cells) return;
  if (layer.cells->use_count() == 1) budget_.give_back(payer_, sizeof(Cells));
  if (layer.cells->borrower == this) layer.cells->borrower = nullptr;
  layer.cells.reset();
}

HeldPaths::Page& HeldPaths::make_room(PageId id, std::size_t cells) {
  Page* page = find(id);
  if (page == nullptr) page = found_ = &pages_[id];
  if (cells > page->layers.size()) {
    // A refusal ends the session after this round.
    budget_.take(payer_, (cells - page->layers.size()) * bytes_for_a_layer);
    page->layers.reserve(cells);
    page->layers.resize(cells);
  }
  return *page;
}

void HeldPaths::free_if_empty(PageId id) {
  const Page& page = *find(id);
  if (page.held != 0) return;
  budget_.give_back(payer_, page.layers.size() * bytes_for_a_layer);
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
    keep_alike(ids.prefixes, [&](unsigned place) { return layer.at(place); });
  return ids.prefixes;
}

PrefixMask HeldPaths::agreement_with(const HeldPaths& other, PrefixGroup ids) const {
  const Layer nothing;
  const auto ours = layers_of(ids.page);
  const auto theirs = other.layers_of(ids.page);
  for (std::size_t cell = 0; cell < std::max(ours.size(), theirs.size()); ++cell) {
    const Layer& one = cell < ours.size() ? ours[cell] : nothing;
    const Layer& another = cell < theirs.size() ? theirs[cell] : nothing;
    ids.prefixes &= ~(one.used ^ another.used);
    ids.prefixes &= ~one.differing(another, ids.prefixes & one.used);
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
    if (used != 0) {
      const Layer& lender = theirs[cell];
      if (layer.differing(lender, layer.used & ~used) != 0) {
        for (const unsigned place : SetBits{layer.differing(lender, used)})
          edit(layer).by_place[place] = lender.at(place);
      } else if (layer.cells != lender.cells) {
        release(layer);
        if (lender.cells->use_count() == 1) lender.cells->lender = &other;
        layer.cells = lender.cells;
        layer.cells->borrower = this;
      }
      count_ += count_bits(used & ~layer.used);
      layer.used |= used;
    }
    ++cell;
  }
  page.held |= held;
}

void HeldPaths::empty(Layer& layer, PrefixMask places) {
  count_ -= count_bits(places & layer.used);
  layer.used &= ~places;
  if (layer.used == 0) release(layer);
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
  Layer& layer = page.layers[cell];
  edit(layer).by_place[place_of(id)] = path;
  if ((layer.used & bit(place_of(id))) == 0) ++count_;
  layer.used |= bit(place_of(id));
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
      Cell& cell = edit(layer).by_place[place];
      cell.digest = std::max(cell.digest & ~Cell::is_current, Cell::unknown_digest);
    }
  }
}

}  // namespace kestrel
