#include "core/output/blames.hpp"

#include <algorithm>

#include "core/table/tails.hpp"

namespace kestrel {
namespace {

// Hearing it again prolongs nothing, or routers could keep a blame alive between them.
constexpr Duration memory = Seconds{4};

}  // namespace

bool passes_through(const Table& table, Offer route, Asn asn) {
  return std::ranges::count(route.attributes().path(), std::to_underlying(asn)) > 0 ||
         (route.is_tailed() && (route.catalog() == no_catalog ||
                                is_in_a_tail(table, table.catalogs[route.catalog()], asn)));
}

bool is_relayed(const Table& table, Offer route) {
  return table.sources[route.source()].relationship == Relationship::route_server ||
         (route.attributes().originator() &&
          std::ranges::none_of(table.sources, &Source::reflector_client));
}

bool Blames::accuse(Blame blame) {
  if (blame.asn == Asn{}) return false;
  const bool is_remembered = now_ < blamed_until_;
  const bool is_several = blame.several || (is_remembered && blame.asn != asn_);
  if (is_remembered && (!is_several || now_ < several_until_)) return false;
  asn_ = blame.asn;
  blamed_until_ = now_ + memory;
  if (is_several) several_until_ = blamed_until_;
  return true;
}

void Blames::note_loss(CatalogId catalog, bool is_blamed) {
  if (catalog == no_catalog) return;
  if (catalog >= losses_.size()) losses_.resize(catalog + 1);
  losses_[catalog].recent_until = now_ + memory;
  losses_[catalog].is_blamed = is_blamed;
}

void Blames::note_new_routes(CatalogId catalog, bool is_blamed) {
  if (catalog >= losses_.size()) losses_.resize(catalog + 1);
  losses_[catalog].replaced_until = is_blamed ? blamed_until_ : Instant{};
}

Blame Blames::blame() const {
  return now_ < blamed_until_ ? Blame{asn_, now_ < several_until_} : Blame{};
}

bool Blames::spares(const Table& table, Offer route) const {
  return now_ < blamed_until_ && now_ >= several_until_ && !passes_through(table, route, asn_);
}

void Blames::note_doubt(Asn asn) {
  const auto [doubt, is_new] = doubted_until_.insert_or_assign(asn, now_ + memory);
  if (is_new) std::erase_if(doubted_until_, [&](const auto& old) { return old.second <= now_; });
}

bool Blames::is_roundabout(Offer route) const {
  const auto path = route.attributes().path();
  const auto doubted = std::ranges::find_if(path, [&](std::uint32_t asn) {
    const auto doubt = doubted_until_.find(Asn{asn});
    return doubt != doubted_until_.end() && now_ < doubt->second;
  });
  const auto is_recent = [&](const auto& doubt) { return now_ < doubt.second; };
  const bool may_be_in_the_tail =
      route.is_tailed() && std::ranges::any_of(doubted_until_, is_recent);
  return (doubted != path.end() || may_be_in_the_tail) &&
         std::any_of(path.begin(), doubted, [&](std::uint32_t asn) { return asn != path.front(); });
}

}  // namespace kestrel
