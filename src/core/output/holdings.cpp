#include "core/output/holdings.hpp"

#include <algorithm>

#include "core/base/effort.hpp"

namespace kestrel {
namespace {

using List = Holdings::List;

bool is_same_route(const Holding& one, const Holding& other) {
  return one.source == other.source && one.is_outdated == other.is_outdated;
}

void spend_on(const List& list) { effort::spend(list.size() / 8); }

// Its prefixes must be in no other holding of that route.
void put(List& list, const Holding& holding) {
  if (holding.clients == 0 || holding.prefixes == 0) return;
  spend_on(list);
  const auto alike = std::ranges::find_if(list, [&](const Holding& other) {
    return is_same_route(holding, other) && holding.clients == other.clients;
  });
  if (alike == list.end()) {
    list.push_back(holding);
  } else {
    alike->prefixes |= holding.prefixes;
  }
}

// Makes `clients` hold that route and no other.
void assign(List& list, const Holding& sent) {
  spend_on(list);
  boost::container::small_vector<Holding, 8> changed;
  Holding unshared = sent;
  for (Holding& holding : list) {
    const PrefixMask both = holding.prefixes & sent.prefixes;
    const bool is_same = is_same_route(holding, sent);
    if (is_same) unshared.prefixes &= ~both;
    const SlotMask clients =
        is_same ? holding.clients | sent.clients : holding.clients & ~sent.clients;
    if (both == 0 || clients == holding.clients) continue;
    holding.prefixes &= ~both;
    changed.push_back({holding.source, holding.is_outdated, clients, both});
  }
  const auto is_empty = [](const Holding& holding) { return holding.prefixes == 0; };
  list.erase(std::remove_if(list.begin(), list.end(), is_empty), list.end());
  for (const Holding& holding : changed) put(list, holding);
  put(list, unshared);
}

}  // namespace

void Holdings::note(PageId page, Holding sent) {
  if (page >= pages_.size()) pages_.resize(page + 1);
  assign(pages_[page], sent);
}

void Holdings::outdate(PrefixGroup group, SlotMask clients) {
  for (Holding holding : of(group, clients)) {
    if (!std::exchange(holding.is_outdated, true)) assign(pages_[group.page], holding);
  }
}

List Holdings::of(PrefixGroup group, SlotMask clients) const {
  List found;
  if (group.page >= pages_.size()) return found;
  spend_on(pages_[group.page]);
  for (const Holding& holding : pages_[group.page]) {
    put(found, {holding.source, holding.is_outdated, holding.clients & clients,
                holding.prefixes & group.prefixes});
  }
  return found;
}

SlotMask Holdings::having(Slot source, PrefixGroup& group) const {
  if (group.page >= pages_.size()) return 0;
  spend_on(pages_[group.page]);
  const PrefixMask first = group.prefixes & -group.prefixes;
  for (const Holding& holding : pages_[group.page]) {
    if (holding.source != source || holding.is_outdated) continue;
    if ((holding.prefixes & first) != 0) {
      group.prefixes &= holding.prefixes;
      return holding.clients;
    }
    group.prefixes &= ~holding.prefixes;
  }
  return 0;
}

}  // namespace kestrel
