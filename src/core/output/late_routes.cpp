#include "core/output/late_routes.hpp"

#include "core/table/bundles.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

// That are still late, in one turn. Their sending brings the next.
constexpr unsigned most_groups_to_look_at = 256;

}  // namespace

SlotMask LateRoutes::lacking(RowRef row) const {
  const RoutePage& page = table_.page(row.page);
  if (row.row == no_row || page.installed(row.row) == OfferId::none ||
      page.standing(row.row) == Standing::failing) {
    return 0;
  }
  const Delivery delivery = deliveries_.of(page, row.row);
  return delivery.dirty & ~delivery.advertised;
}

void LateRoutes::begin(SlotMask recipients) {
  // A router that is warming up says at once that it has nothing, so that none waits for another.
  SlotMask with_routes = 0;
  for (const unsigned position : SetBits{recipients}) {
    if (deliveries_.advertised(position) != 0) with_routes |= bit(position);
  }
  for (PageId id = 0; id < table_.page_count(); ++id) {
    const RoutePage& page = table_.page(id);
    for (const unsigned index : SetBits{page.dirty_rows()}) {
      const RowRef row{id, static_cast<RowIndex>(index)};
      note(row,
           lacking(row) & (page.standing(row.row) == Standing::taken ? recipients : with_routes));
    }
  }
}

void LateRoutes::note(RowRef row, SlotMask recipients) {
  const RoutePage& page = table_.page(row.page);
  waiting_ |= recipients;
  for (const unsigned position : SetBits{recipients}) {
    std::vector<PrefixGroup>& prefixes = waits_[position].prefixes;
    const auto add = [&](PrefixGroup group) {
      if (prefixes.empty() || prefixes.back().page != group.page)
        prefixes.push_back({group.page, 0});
      prefixes.back().prefixes |= group.prefixes;
    };
    page.holds_bundles()
        ? for_each_block(table_.catalog_of(row.page), table_.bundle(row).entries, add)
        : add({row.page, page.members(row.row)});
  }
}

void LateRoutes::forget(unsigned position) {
  waits_.erase(position);
  waiting_ &= ~bit(position);
}

SlotMask LateRoutes::take_served() {
  SlotMask served = 0;
  for (auto& [position, wait] : waits_) {
    prune(position, wait);
    if (wait.prefixes.empty()) served |= bit(position);
  }
  for (const unsigned position : SetBits{served}) forget(position);
  return served;
}

void LateRoutes::prune(unsigned position, Wait& wait) const {
  for (std::size_t late = 0;
       late < std::min<std::size_t>(most_groups_to_look_at, wait.prefixes.size());) {
    wait.next %= wait.prefixes.size();
    PrefixGroup& group = wait.prefixes[wait.next];
    for_each_whereabouts(table_, group, [&](Whereabouts& some) {
      if ((lacking(keep_one_state(table_, some)) & bit(position)) == 0)
        group.prefixes &= ~some.ids.prefixes;
    });
    if (group.prefixes == 0) {
      group = wait.prefixes.back();
      wait.prefixes.pop_back();
    } else {
      ++wait.next;
      ++late;
    }
  }
}

}  // namespace kestrel
