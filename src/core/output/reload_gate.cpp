#include "core/output/reload_gate.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <span>

namespace kestrel {
namespace {

// A bundle may have entries from any of its catalog's pages.
std::span<const PageId> pages_behind(const Table& table, const PageId& id) {
  if (table.page(id).holds_bundles()) return table.catalog_of(id).pages;
  return {&id, 1};
}

}  // namespace

bool ReloadGate::admits_while_closed(PageId id) {
  if (std::ranges::all_of(pages_behind(table_, id), std::bind_front(&ReloadGate::is_judged, this)))
    return true;
  is_wanted_.resize(table_.page_count());
  if (!is_wanted_[id]) wanted_.push_back(id);
  is_wanted_[id] = true;
  return false;
}

std::optional<PageId> ReloadGate::take_wanted() {
  if (wanted_.empty()) return std::nullopt;
  const PageId id = wanted_.back();
  wanted_.pop_back();
  is_wanted_[id] = false;
  return id;
}

std::vector<PageId> ReloadGate::unjudged_behind(PageId id) const {
  std::vector<PageId> pages;
  if (is_closed_) {
    std::ranges::remove_copy_if(pages_behind(table_, id), std::back_inserter(pages),
                                std::bind_front(&ReloadGate::is_judged, this));
  }
  return pages;
}

void ReloadGate::set_judged(PageId id, bool is_judged) {
  if (is_judged && !is_closed_) return;
  if (is_judged) judged_.resize(table_.page_count());
  if (id < judged_.size()) judged_[id] = is_judged;
}

}  // namespace kestrel
