#include "core/add_path/due_paths.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "core/add_path/path_choice.hpp"
#include "core/add_path/spare_rank.hpp"
#include "core/decision/contest.hpp"
#include "core/output/steering.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {
namespace {

using Offers = boost::container::small_vector<OfferId, 32>;

// Each step by which a path's LOCAL_PREF is lowered adds this to its digest.
constexpr std::uint64_t digest_step = 2;

}  // namespace

// One that was lowered by more passes for another route, so that others hardly ever pass for it.
bool is_form_of(Cell sent, Cell unlowered) {
  constexpr std::uint64_t most_steps = 1 << 16;
  const std::uint64_t distance = (sent.digest | Cell::is_current) - unlowered.digest;
  return distance % bit(Cell::digest_bits) < most_steps * digest_step;
}

std::span<const DuePath> DuePaths::find(RowId row, PrefixGroup& ids) {
  const Row& routes = table_.rows[row];
  if (routes.installed == OfferId::none) return {};
  const Family family = family_of(routes.installed);
  const ExportProfile& profile = bank_[position_].profile;
  const bool is_refused_by_kernel = table_.output->standing(row) == Standing::failing;
  const auto may_have = [&](OfferId offer) {
    return (bank_.audience(table_, offer, family) & bit(position_)) != 0 &&
           (!is_refused_by_kernel || table_.offers[offer].assessment().is_served);
  };
  if (std::ranges::none_of(routes.offers(), may_have)) return {};

  narrow_to_labels(table_, row, ids);
  count_ = 0;
  const auto choose = [&](std::span<const OfferId> offers, const auto& is_wanted) {
    const Contest contest{table_, offers, first_of(ids)};
    const auto take = [&](Column column) {
      const OfferId offer = contest.id_at(column);
      return is_wanted(offer) && may_have(offer) && add(offer, routes, ids);
    };
    choose_paths(contest.offers(), table_.sources, contest.column_of(routes.installed), profile,
                 family, std::cref(take));
  };
  // Only such a client can pass a ghost back to us, and is sent another exit in its place.
  if (!profile.reflector_client || !profile.path_ids[family] ||
      (ghosts_.reflectors(bank_.bank()) & bit(position_)) == 0) {
    choose(routes.offers(), [](OfferId /*offer*/) { return true; });
    return std::span{paths_}.first(count_);
  }

  // Among many reflectors, each copy that is refused would cost another decision.
  Offers offers;
  Offers withheld;
  const Slot in_use = table_.offers.source_of(routes.installed);
  for (const OfferId offer : routes.offers()) {
    const bool is_copy =
        table_.is_eligible(offer) && table_.offers[offer].attributes().cluster_list_length() != 0;
    bool is_left_out = is_copy && !may_have(offer);
    if (is_copy && !is_left_out && is_new_ghost(offer, ids)) {
      withheld.push_back(offer);
      is_left_out = true;
    }
    if (!is_left_out || table_.offers.source_of(offer) == in_use) offers.push_back(offer);
  }
  choose({offers.data(), offers.size()},
         [&](OfferId offer) { return std::ranges::count(withheld, offer) == 0; });
  if (!withheld.empty() && count_ == 0 && depends_on_us(routes, first_of(ids)))
    choose(routes.offers(), [this](OfferId /*offer*/) { return count_ == 0; });
  if (!withheld.empty()) ghosts_.note_withheld(ids);
  return std::span{paths_}.first(count_);
}

// One that has a path from the ghost's source is kept up to date with that, which sets off no hunt.
bool DuePaths::is_new_ghost(OfferId offer, PrefixGroup& ids) {
  const PrefixMask ghosts = ghosts_.among(ids, offer);
  if (!keep_alike(ids.prefixes, [=](unsigned place) { return (ghosts & bit(place)) != 0; }))
    return false;
  ids.prefixes = held_.like_the_first(ids);
  for (std::size_t cell = 0; cell < held_.cells_of(first_of(ids)); ++cell) {
    if (held_.at(first_of(ids), cell).source == table_.offers.source_of(offer)) return false;
  }
  return true;
}

// It holds a path from us, and shows no other. A ghost is then better than a withdrawal, since a
// working route may be hidden behind it.
bool DuePaths::depends_on_us(const Row& routes, PrefixId id) const {
  return held_.has_any(id) && std::ranges::none_of(routes.offers(), [this](OfferId offer) {
           return sender_of(table_, offer, bank_) == bit(position_) && table_.is_eligible(offer);
         });
}

bool DuePaths::works(Cell path, RowId row, PrefixId id, Reach least) {
  const auto source = static_cast<Slot>(path.source);  // a handover leaves it at the local slot
  return std::ranges::any_of(table_.rows[row].offers(), [&](OfferId offer) {
    PrefixGroup ids = group_of(id);
    return (source == local_slot || source == table_.offers.source_of(offer)) &&
           table_.is_eligible(offer) && table_.offers[offer].assessment().reach >= least &&
           (bank_.audience(table_, offer, family_of(offer)) & bit(position_)) != 0 &&
           encode(offer, ids, checked_) && is_form_of(path, checked_.cell);
  });
}

Reach DuePaths::reach_to_stand_in_for(const DuePath& path) const {
  const Reach reach = table_.offers[path.offer].assessment().reach;
  const bool is_internal = bank_[position_].profile.relationship == Relationship::internal;
  return is_internal && reach <= Reach::everyone ? reach : Reach::nobody;
}

bool DuePaths::add(OfferId offer, const Row& routes, PrefixGroup& ids) {
  if (count_ == paths_.size()) paths_.emplace_back();
  DuePath& path = paths_[count_];
  const auto earlier = std::span{paths_}.first(count_);
  // Two routes that leave as the same bytes are one path.
  const auto is_same = [&](const DuePath& other) { return other.cell.digest == path.cell.digest; };
  if (!encode(offer, ids, path) || std::ranges::any_of(earlier, is_same)) return false;
  const SpareRank rank{table_, bank_, position_, routes.offers(), routes.installed, first_of(ids)};
  const std::optional<std::uint32_t> ceiling = rank.ceiling_of(path, earlier, in_use_);
  if (!ceiling) return false;
  if (path.route.attributes().local_pref > ceiling) {
    lower_local_pref(path, *ceiling);
    if (std::ranges::any_of(earlier, is_same)) return false;
  }
  ++count_;
  return true;
}

void DuePaths::lower_local_pref(DuePath& path, std::uint32_t value) const {
  path.cell.digest += digest_step * (path.route.attributes().local_pref.value_or(value) - value);
  path.cell.is_ranked = 1;
  path.route.change_local_pref(value, family_of(path.offer), bank_[position_].profile);
}

Cell DuePaths::cell_for(const DuePath& path) {
  const ExportProfile& profile = bank_[position_].profile;
  const Family family = family_of(path.offer);
  const std::optional<NextHop>& stand_in = basis_.next_hop[family];
  const UpdateTemplate* message = &path.route.message();
  if (path.route.has_our_next_hop() && stand_in && stand_in != profile.next_hop[family]) {
    on_basis_ = path.route.attributes();
    on_basis_.next_hop = stand_in->address;
    on_basis_.link_local_next_hop = stand_in->link_local;
    digested_.set(on_basis_, family, profile.four_byte_as);
    message = &digested_;
  }
  const auto [head, attributes] = message->encoded();
  const std::uint64_t hash =
      XXH3_64bits_withSeed(attributes.data(), attributes.size(),
                           XXH3_64bits_withSeed(head.data(), head.size(), basis_.seed));
  return {hash >> (64 - Cell::digest_bits) | Cell::is_current, table_.offers.source_of(path.offer)};
}

// Returns false if the recipient cannot have it.
bool DuePaths::encode(OfferId offer, PrefixGroup& ids, DuePath& path) {
  const ExportProfile& profile = bank_[position_].profile;
  const Label label = label_of(table_, offer, first_of(ids));
  if (table_.offers[offer].is_tailed() && (bank_.on_tail(label) & bit(position_)) != 0)
    return false;

  const PrefixClass prefix_class = narrow_to_class(table_, offer, label, profile, ids, unfiltered_);
  const unsigned prepends =
      profile.server ? Steering{bank_, table_.offers[offer]}.prepends_for(position_) : 0;
  path.route.encode(table_, offer, family_of(offer), profile, prefix_class, label, prepends);
  const std::size_t room = path.route.room();
  const std::size_t id_size = profile.path_ids[family_of(offer)] ? sizeof(PathIdentifier) : 0;
  if (!narrow_to_fit(table_, room - std::min(room, id_size), ids)) return false;

  path.offer = offer;
  path.cell = cell_for(path);
  if (profile.relationship == Relationship::internal && path.route.has_our_next_hop())
    path.cell.is_ranked = 1;
  return true;
}

}  // namespace kestrel
