#include "core/output/client_routes.hpp"

#include <boost/container/static_vector.hpp>

#include "core/decision/contest.hpp"
#include "core/output/steering.hpp"
#include "core/policy/fingerprint.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {
namespace {

// A form's key is a sum of such terms.
enum class Term : std::uint8_t { label, prepends, next_hop, own_filter, refusal };

std::uint64_t term(Term kind, const auto&... values) {
  Fingerprint hash;
  hash.add(kind, values...);
  return hash.value();
}

// Both narrow the clients to those who get what the lowest gets.
unsigned narrow_to_prepends(const Steering& steering, SlotMask& clients) {
  if (!steering.has_prepends()) return 0;
  const unsigned count = steering.prepends_for(lowest_bit(clients));
  clients &= steering.with_prepends(count);
  return count;
}

std::uint64_t narrow_to_next_hop(const SharedRules& rules, Family family, SlotMask at_next_hop,
                                 SlotMask& clients) {
  const auto [ours, is_at_next_hop] = keep_alike(clients, [&](unsigned at) {
    return std::pair{rules.profile(at).next_hop[family], (at_next_hop & bit(at)) != 0};
  });
  std::array<std::uint8_t, 2 * address_size(Family::ipv6)> bytes{};
  if (ours) ours->write_to(bytes.data());
  return term(Term::next_hop, bytes, is_at_next_hop);
}

void add_all(Differences& all, const Differences& more) {
  for (const Difference& difference : more) {
    for (const PrefixGroup ids : difference.ids) add_difference(all, difference.recipients, ids);
  }
}

}  // namespace

inline void ClientRoutes::begin_row() {
  shares_.clear();
  ranking_.clear();
  if (!tags_.empty()) tags_.clear();
}

std::span<const ClientRoutes::Share> ClientRoutes::choose(RowId row, SlotMask clients,
                                                          bool skips_installed) {
  begin_row();
  if (skips_installed || table_.rows[row].is_class()) {
    for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room))
      add_shares(bank_.rules(), row, {ids, clients, skips_installed ? 1U : 0U});
    return shares_;
  }
  for (const Menu* menu = menus_of(row, lowest_bit(clients)); menu != nullptr; menu = menu->next) {
    const std::size_t count = shares_.size();
    if (choose_from(*menu, row, clients)) continue;
    shares_.resize(count);
    add_shares(bank_.rules(), row, {menu->ids, clients});
  }
  return shares_;
}

void ClientRoutes::add_shares(SharedRules& rules, RowId row, Waiting next) {
  for (waiting_.push_back(next); !waiting_.empty();) {
    next = waiting_.back();
    waiting_.pop_back();
    effort::spend(10);
    const OfferId offer = offer_at(row, next.rank, first_of(next.ids));
    if (offer == OfferId::none) {
      shares_.push_back({next.clients, next.ids});
      continue;
    }
    PrefixGroup alike = next.ids;
    SlotMask left = next.clients;
    if (const SlotMask allowed = left & audience(offer); allowed != 0) {
      for (const Lot& lot : sort(rules, offer, row, alike, allowed)) {
        if (lot.form == ClientForms::Id::none) continue;
        shares_.push_back(
            {lot.clients, alike, lot.form, table_.offers.source_of(offer), {}, lot.tags});
        left &= ~lot.clients;
      }
    }
    if (const PrefixMask others = next.ids.prefixes & ~alike.prefixes; others != 0)
      waiting_.push_back({{alike.page, others}, next.clients, next.rank});
    if (left != 0) waiting_.push_back({alike, left, next.rank + 1});
  }
}

OfferId ClientRoutes::offer_at(RowId row, std::size_t rank, PrefixId example) {
  const Row& routes = table_.rows[row];
  if (rank == 0) return routes.installed;
  if (ranking_.empty() && routes.offers().size() > 1) {
    const Contest contest{table_, routes.offers(), example};
    for (const Column column :
         rank_for_clients(contest.offers(), table_.sources, contest.column_of(routes.installed)))
      ranking_.push_back(contest.id_at(column));
  }
  return rank < ranking_.size() ? ranking_[rank] : OfferId::none;
}

SharedRules::Sorting ClientRoutes::screen(SharedRules& rules, OfferId offer, PrefixGroup ids,
                                          SlotMask clients) {
  boost::container::static_vector<PrefixGroup, page_size> places;
  table_.for_each_place(offer, ids,
                        [&](PrefixGroup /*ids*/, PrefixGroup some) { places.push_back(some); });
  return rules.sort(table_, offer, {places.data(), places.size()}, clients, 0);
}

std::span<const ClientRoutes::Lot> ClientRoutes::sort(SharedRules& rules, OfferId offer, RowId row,
                                                      PrefixGroup& ids, SlotMask clients) {
  const Offer route = table_.offers[offer];
  Label label;
  if (route.is_labelled()) {
    narrow_to_labels(table_, row, ids);
    label = label_of(table_, offer, first_of(ids));
  }
  if (route.is_tailed()) clients &= ~bank_.on_tail(label);
  const SharedRules::Sorting sorting = screen(rules, offer, ids, clients);
  const Steering steering{bank_, route};
  const bool is_ours = !route.assessment().is_served;
  lots_.clear();
  if (sorting.refusing != 0) lots_.push_back({sorting.refusing, term(Term::refusal)});
  for (const SharedRules::Lot& by_rules : sorting.lots) {
    for (SlotMask left = by_rules.members; left != 0; left &= ~lots_.back().clients) {
      const unsigned first = lowest_bit(left);
      const ExportProfile& profile = rules.profile(by_rules, first);
      Lot& lot = lots_.emplace_back(left, rules.kind_of(table_, first).dialect + by_rules.key);
      const unsigned prepends = narrow_to_prepends(steering, lot.clients);
      if (prepends != 0) lot.treatment += term(Term::prepends, prepends);
      if (is_ours)
        lot.treatment += narrow_to_next_hop(rules, family_of(offer),
                                            bank_.at_next_hop(table_, offer), lot.clients);
      const bool is_by_prefix = (sorting.by_prefix & bit(first)) != 0;
      OwnTags tags = sorting.tags_of(first);
      // Each filter has its own tags, and its own meaning for the bits of a prefix's class.
      if (is_by_prefix || !tags.empty())
        lot.treatment += term(Term::own_filter, profile.filter->fingerprint());
      if (!tags.empty() && (lot.clients & ~rules.kind_of(table_, first).members) != 0)
        lot.tags = &tags_.emplace_back(std::move(tags));
      find_form(lot, offer, profile, label, prepends, is_by_prefix, ids);
    }
  }
  return lots_;
}

void ClientRoutes::find_form(Lot& lot, OfferId offer, const ExportProfile& profile, Label label,
                             unsigned prepends, bool is_by_prefix, PrefixGroup& ids) {
  std::uint64_t key = lot.treatment + std::to_underlying(family_of(offer));
  if (!label.empty()) key += term(Term::label, XXH3_64bits(label.data(), label.size()));
  PrefixClass its{};
  if (is_by_prefix) {
    its = narrow_to_class(table_, offer, label, profile, ids, attributes_);
    key += term(Term::own_filter, its.tests_passed, its.awaits_validation, its.is_valid_as_request);
  }
  ClientForms::Id form = forms_.find(offer, key);
  if (form == ClientForms::Id::none) {
    PrefixGroup example = group_of(first_of(ids));
    if (!is_by_prefix) its = narrow_to_class(table_, offer, label, profile, example, attributes_);
    exported_.encode(table_, offer, family_of(offer), profile, its, label, prepends);
    form = forms_.add(offer, key, exported_);
  }
  if (narrow_to_fit(table_, forms_[form].room, ids)) lot.form = form;
}

SlotMask ClientRoutes::indifferent(RowId row, OfferId before, OfferId after, SlotMask clients) {
  clients &= audience(after);
  SharedRules& rules = bank_.rules();
  const auto find_alike = [&](PrefixGroup& part, SlotMask among) {
    const auto lots = sort(rules, before, row, part, among);
    const boost::container::static_vector<Lot, bank_size> old_lots{lots.begin(), lots.end()};
    SlotMask alike = 0;
    for (const Lot& lot : sort(rules, after, row, part, among)) {
      for (const Lot& old : old_lots) {
        if ((lot.clients & old.clients) != 0 && forms_.are_alike(lot.form, old.form))
          alike |= lot.clients & old.clients;
      }
    }
    return alike;
  };
  for (PrefixGroup room; PrefixGroup ids : table_.rows.members(row, room)) {
    for (PrefixGroup part = ids; ids.prefixes != 0 && clients != 0;
         part.prefixes = ids.prefixes &= ~part.prefixes) {
      tags_.clear();
      SlotMask alike = find_alike(part, clients);
      if (!tags_.empty()) {  // a form then speaks only for one kind
        alike = 0;
        bank_.for_each_kind(clients, 0, [&](SlotMask kind, const ExportProfile& /*profile*/) {
          alike |= find_alike(part, kind);
        });
      }
      clients = alike;
    }
  }
  forms_.trim();
  return clients;
}

Differences ClientRoutes::differences_from(SharedRules& before, RowId row,
                                           std::span<const PrefixGroup> all, SlotMask clients,
                                           SlotMask with_other_changes) {
  Differences found;
  const auto compare = [&](const Share& old, const Share& share) {
    const SlotMask those = old.clients & share.clients;
    const PrefixGroup ids{share.ids.page, old.ids.prefixes & share.ids.prefixes};
    if (those == 0 || ids.prefixes == 0) return;
    const bool has_tags = old.tags != nullptr || share.tags != nullptr;
    const bool has_routes = std::min(old.form, share.form) != ClientForms::Id::none;
    if (old.source == share.source && has_tags && has_routes) {
      if (!comparison_) comparison_ = std::make_unique<ExportComparison>(table_);
      const OfferId offer = offer_from(share.source, row);
      add_all(found, comparison_->run(bank_, {offer, before}, offer, {&ids, 1}, those,
                                      with_other_changes));
    } else if (old.source != share.source || !forms_.are_alike(old.form, share.form)) {
      add_difference(found, those, ids);
    }
  };
  begin_row();
  const std::size_t first = table_.output->standing(row) == Standing::failing ? 1 : 0;
  for (const PrefixGroup ids : all) {
    shares_.clear();
    add_shares(before, row, {ids, clients, first});
    const std::size_t old_count = shares_.size();
    add_shares(bank_.rules(), row, {ids, clients, first});
    for (const Share& old : std::span{shares_}.first(old_count)) {
      for (const Share& share : std::span{shares_}.subspan(old_count)) compare(old, share);
    }
    effort::spend(old_count * (shares_.size() - old_count) / 8);
  }
  forms_.trim();
  return found;
}

}  // namespace kestrel
