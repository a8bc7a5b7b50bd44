#include "core/flowspec/validator.hpp"

#include <fmt/format.h>

namespace kestrel::flow {
namespace {

constexpr unsigned pages_in_a_slice = 64;
constexpr unsigned claims_in_a_slice = 256;
// With no more bits left than this, looking up every prefix inside is quicker than a walk.
constexpr unsigned narrow = 8;
constexpr std::size_t few_lookups = 4096;

bool is_host(const Prefix& prefix) { return prefix.length() == address_bits(prefix.family()); }

void for_each_inside(const Prefix& prefix, const auto& visit) {
  if (is_host(prefix)) return;
  std::array<std::uint8_t, 16> upper{};
  std::ranges::copy(prefix.address().bytes(), upper.begin());
  upper.at(prefix.length() / 8) |= 0x80U >> prefix.length() % 8;
  for (const Address& address : {prefix.address(), Address{prefix.family(), upper}}) {
    const Prefix half{address, prefix.length() + 1};
    visit(half);
    for_each_inside(half, visit);
  }
}

std::string giver(Asn asn) {
  return asn == Asn{} ? "is our own" : fmt::format("comes from AS {}", std::to_underlying(asn));
}

}  // namespace

void Validator::add(const Claim& claim, const Match& match) {
  const auto [watch, is_new] = watches_.try_emplace(claim);
  watch->second.matches.insert(match);
  if (is_new) outdated_.insert(claim);
}

void Validator::remove(const Claim& claim, const Match& match) {
  Watch& watch = watches_.at(claim);
  watch.matches.erase(watch.matches.find(match));
  if (!watch.matches.empty()) return;
  auto& lengths = lengths_[claim.destination.family()];
  if (watch.inside != Watch::Inside::unread && --lengths.at(claim.destination.length()) == 0)
    lengths.erase(claim.destination.length());
  for (std::set<Claim>* claims : {&outdated_, &walking_, &next_walk_}) claims->erase(claim);
  watches_.erase(claim);
}

std::string Validator::objection(const Claim& claim) const {
  const std::optional<Cover> cover = cover_of(claim.destination);
  if (!cover) return "no route covers its destination";
  if (cover->asn != claim.asn) {
    return fmt::format("it {}, but the best route, {}, {}", giver(claim.asn),
                       to_string(cover->prefix), giver(cover->asn));
  }
  if (!cover->allows(claim)) {
    return fmt::format("the best route, {}, does not come through this route server",
                       to_string(cover->prefix));
  }
  for (const auto& [page, prefixes] : watches_.at(claim).foreign) {
    const PrefixId id = prefix_id(page, lowest_bit(prefixes));
    if (const std::optional<Asn> asn = first_as(id)) {
      return fmt::format("the more specific route {} {}",
                         to_string(selection_.prefixes().prefix(id)), giver(*asn));
    }
  }
  return "it is being checked against the routes";
}

void Validator::routes_changed(const RouteChange& /*change*/, std::span<const PrefixGroup> groups) {
  if (watches_.empty()) return;
  for (const PrefixGroup group : groups) {
    if (group.prefixes != 0) changed_[group.page] |= group.prefixes;
  }
}

std::optional<Asn> Validator::first_as(PrefixId id) const {
  const std::optional<Route> route = selection_.choice_for(id).installed();
  if (!route || route->assessment().is_from_feed) return std::nullopt;
  const Route::Path path = route->path();
  return path.empty() ? Asn{} : Asn{path.front()};
}

auto Validator::cover_of(const Prefix& destination) const -> std::optional<Cover> {
  for (unsigned length = destination.length() + 1; length-- > 0;) {
    const Prefix prefix{destination.address(), length};
    const PrefixId id = selection_.prefixes().find(prefix);
    if (id == PrefixIndex::absent) continue;
    if (const std::optional<Asn> asn = first_as(id))
      return Cover{prefix, *asn, selection_.choice_for(id).installed()->neighbor_slot()};
  }
  return std::nullopt;
}

// True if the watch has got its first foreign prefix, or lost its last.
bool Validator::read(PrefixId id, const Claim& claim, Watch& watch) const {
  const bool had_none = watch.foreign.empty();
  if (first_as(id).value_or(claim.asn) != claim.asn) {
    watch.foreign[page_of(id)] |= bit(place_of(id));
  } else if (const auto found = watch.foreign.find(page_of(id)); found != watch.foreign.end()) {
    found->second &= ~bit(place_of(id));
    if (found->second == 0) watch.foreign.erase(found);
  }
  return had_none != watch.foreign.empty();
}

void Validator::read_for_watches_around(PrefixId id) {
  const Prefix prefix = selection_.prefixes().prefix(id);
  for (const auto& [length, count] : lengths_[prefix.family()]) {
    if (length >= prefix.length()) break;
    const Prefix wider{prefix.address(), length};
    for (auto found = watches_.lower_bound({wider});
         found != watches_.end() && found->first.destination == wider; ++found) {
      auto& [claim, watch] = *found;
      if (watch.inside != Watch::Inside::unread && read(id, claim, watch)) outdated_.insert(claim);
    }
  }
}

void Validator::start_reading(const Claim& claim, Watch& watch) {
  const Prefix& destination = claim.destination;
  ++lengths_[destination.family()][destination.length()];
  const unsigned spare_bits = address_bits(destination.family()) - destination.length();
  if (spare_bits <= narrow) lookups_ += (2UZ << spare_bits) - 2;
  const bool has_cost_a_walk = lookups_ > std::max(selection_.prefixes().size(), few_lookups);
  if (spare_bits > narrow || (spare_bits > 0 && has_cost_a_walk)) {
    watch.inside = Watch::Inside::being_read;
    next_walk_.insert(claim);
    return;
  }
  watch.inside = Watch::Inside::read;
  for_each_inside(destination, [&](const Prefix& prefix) {
    const PrefixId id = selection_.prefixes().find(prefix);
    if (id != PrefixIndex::absent) read(id, claim, watch);
  });
}

auto Validator::judge(const Claim& claim, Watch& watch) -> Finding {
  const std::optional<Cover> cover = cover_of(claim.destination);
  if (!cover) return Finding::no_route;
  if (!cover->allows(claim)) return Finding::other_as;
  if (watch.inside == Watch::Inside::unread) start_reading(claim, watch);
  if (!watch.foreign.empty()) return Finding::foreign_specific;
  return watch.inside == Watch::Inside::read ? Finding::valid : Finding::pending;
}

void Validator::walk() {
  if (walking_.empty()) {
    walking_.swap(next_walk_);
    next_page_ = 0;
  }
  if (walking_.empty()) return;
  const PageId end = std::min<PageId>(selection_.page_count(), next_page_ + pages_in_a_slice);
  for (; next_page_ < end; ++next_page_) {
    for (const unsigned place : SetBits{selection_.known_prefixes(next_page_).prefixes})
      read_for_watches_around(prefix_id(next_page_, place));
  }
  if (next_page_ < selection_.page_count()) return;
  for (const Claim& claim : std::exchange(walking_, {})) {
    watches_.at(claim).inside = Watch::Inside::read;
    outdated_.insert(claim);
  }
}

void Validator::advance(std::set<Match>& revised) {
  // From where the last slice ended, so that busy pages cannot starve the others.
  for (unsigned count = 0; count < pages_in_a_slice && !changed_.empty(); ++count) {
    auto next = changed_.upper_bound(last_changed_);
    if (next == changed_.end()) next = changed_.begin();
    last_changed_ = next->first;
    for (const unsigned place : SetBits{changed_.extract(next).mapped()}) {
      const PrefixId id = prefix_id(last_changed_, place);
      read_for_watches_around(id);
      const Prefix prefix = selection_.prefixes().prefix(id);
      for (auto inside = watches_.lower_bound({prefix});
           inside != watches_.end() && prefix.contains(inside->first.destination); ++inside)
        outdated_.insert(inside->first);
    }
  }
  walk();
  for (unsigned count = 0; count < claims_in_a_slice && !outdated_.empty(); ++count) {
    auto next = outdated_.upper_bound(last_judged_);
    if (next == outdated_.end()) next = outdated_.begin();
    last_judged_ = outdated_.extract(next).value();
    Watch& watch = watches_.at(last_judged_);
    const Finding finding = judge(last_judged_, watch);
    if (std::exchange(watch.finding, finding) != finding)
      revised.insert(watch.matches.begin(), watch.matches.end());
  }
  if (!is_busy()) lookups_ = 0;
}

}  // namespace kestrel::flow
