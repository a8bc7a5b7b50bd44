#include "core/add_path/held_paths.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {

HeldPaths::Page& HeldPaths::make_room(PageId id, std::size_t cells) {
  if (id >= pages_.size()) pages_.resize(id + 1);
  Page& page = pages_[id];
  if (cells > page.layers.size()) {
    // A refusal ends the session after this round.
    budget_.take(recipient_, (cells - page.layers.size()) * sizeof(Layer));
    page.layers.reserve(cells);
    page.layers.resize(cells);
  }
  return page;
}

void HeldPaths::free_if_empty(Page& page) {
  if (page.held != 0) return;
  budget_.give_back(recipient_, page.layers.size() * sizeof(Layer));
  page = {};
}

PrefixMask HeldPaths::like_the_first(PrefixGroup ids) const {
  for (const Layer& layer : layers_of(ids.page))
    keep_alike(ids.prefixes, [&](unsigned place) { return layer[place]; });
  return ids.prefixes;
}

bool HeldPaths::agrees_with(const HeldPaths& other, PrefixGroup ids) const {
  static constexpr Layer nothing{};
  const auto ours = layers_of(ids.page);
  const auto theirs = other.layers_of(ids.page);
  for (std::size_t cell = 0; cell < std::max(ours.size(), theirs.size()); ++cell) {
    const Layer& one = cell < ours.size() ? ours[cell] : nothing;
    const Layer& another = cell < theirs.size() ? theirs[cell] : nothing;
    for (const unsigned place : SetBits{ids.prefixes}) {
      if (one[place] != another[place]) return false;
    }
  }
  return true;
}

void HeldPaths::copy(const HeldPaths& other, PrefixGroup ids) {
  const PrefixMask held = other.prefixes_in(ids.page) & ids.prefixes;
  ids.prefixes &= held | prefixes_in(ids.page);
  if (ids.prefixes == 0) return;
  const auto theirs = other.layers_of(ids.page);
  Page& page = make_room(ids.page, theirs.size());
  std::size_t count = count_;
  for (std::size_t cell = 0; Layer & layer : page.layers) {
    for (const unsigned place : SetBits{ids.prefixes}) {
      count -= layer[place].is_empty() ? 0 : 1;
      layer[place] = cell < theirs.size() ? theirs[cell][place] : Cell{};
      count += layer[place].is_empty() ? 0 : 1;
    }
    ++cell;
  }
  count_ = count;
  page.held = (page.held & ~ids.prefixes) | held;
  free_if_empty(page);
}

void HeldPaths::set(PrefixId id, std::size_t cell, Cell path) {
  Page& page = make_room(page_of(id), cell + 1);
  if (std::exchange(page.layers[cell][place_of(id)], path).is_empty()) ++count_;
  page.held |= bit(place_of(id));
}

void HeldPaths::clear(PrefixId id, std::size_t cell) {
  Page& page = pages_[page_of(id)];
  page.layers[cell][place_of(id)] = {};
  --count_;
  const auto lacks_it = [=](const Layer& layer) { return layer[place_of(id)].is_empty(); };
  if (std::ranges::all_of(page.layers, lacks_it)) page.held &= ~bit(place_of(id));
  free_if_empty(page);
}

void HeldPaths::mark_for_resending(PageId page) {
  if (prefixes_in(page) == 0) return;
  for (Layer& layer : pages_[page].layers) {
    for (Cell& cell : layer) {
      if (!cell.is_empty())
        cell.digest = std::max(cell.digest & ~Cell::is_current, Cell::unknown_digest);
    }
  }
}

}  // namespace kestrel
