#include "core/import/customer_cutter.hpp"

namespace kestrel {
namespace {

constexpr std::size_t pages_in_a_slice = 256;

bool is_cut_for(const Source& source) {
  return source.relationship == Relationship::customer && !source.takes_catalogs &&
         source.state != SourceState::lost;
}

}  // namespace

void CustomerCutter::sources_changed() {
  const bool had_takers =
      std::exchange(has_takers_, std::ranges::any_of(table_.sources, [](const Source& source) {
                      return source.takes_catalogs && source.state != SourceState::lost;
                    }));
  const bool has_work = has_takers_ && std::ranges::any_of(table_.sources, is_cut_for);
  if (!has_work) walk_.reset();
  if (has_work && !had_takers) walk_.emplace();
  if (std::exchange(is_observing_, has_work) == has_work) return;
  has_work ? installer_.feed().add_observer(*this) : installer_.feed().remove_observer(*this);
}

void CustomerCutter::route_changed(const RouteChange& change) {
  if (change.had_route() || !is_cut_for(table_.sources[table_.offers[change.after].source()])) {
    return;
  }
  newcomers_[change.group.page] |= change.group.prefixes;
}

void CustomerCutter::run() {
  const auto take_page = [&](PageId id) { newcomers_[id] = ~PrefixMask{0}; };
  for (std::size_t pages = 0; walk_ && pages < pages_in_a_slice; ++pages) {
    if (walk_->advance(table_, take_page, 1)) walk_.reset();
  }
  if (newcomers_.empty()) return;
  for (const auto& [id, prefixes] : std::exchange(newcomers_, {})) {
    if (table_.page(id).use() == PageUse::loose) pile_up({id, prefixes & ~table_.listed(id)});
  }
  while (!cutter_.finish_some()) {
  }
}

// Those that nobody else offers.
void CustomerCutter::pile_up(PrefixGroup group) {
  while (group.prefixes != 0) {
    const RoutePage& page = table_.page(group.page);
    const RowIndex row = page.row_at(lowest_bit(group.prefixes));
    PrefixMask alike = page.members(row) & group.prefixes;
    const Label label = PageLabels::Cursor{table_.prefixes.labels(group.page)}.narrow(alike);
    group.prefixes &= ~alike;
    if (row == no_row || page.installed(row) == OfferId::none) continue;
    const Offer offer = table_.offers[page.installed(row)];
    const auto is_offer = [](std::uint32_t id) { return OfferId{id} != OfferId::none; };
    if (offer.assessment().reach != Reach::everyone ||
        !is_cut_for(table_.sources[offer.source()]) ||
        std::ranges::count_if(page.offers(row), is_offer) > 1) {
      continue;
    }
    prefixes_.clear();
    for (const unsigned place : SetBits{alike}) {
      prefixes_.push_back(table_.prefixes.prefix(prefix_id(group.page, place)));
    }
    cutter_.add_with_tail(prefixes_, Offer{offer.spelled_out(label, whole_)});
  }
}

}  // namespace kestrel
