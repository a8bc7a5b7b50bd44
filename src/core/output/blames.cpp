#include "core/output/blames.hpp"

#include <algorithm>

#include "core/table/tails.hpp"

namespace kestrel {
namespace {

// Hearing it again prolongs nothing, or routers could keep a blame alive between them.
constexpr Duration memory = Seconds{4};

}  // namespace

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
  return now_ < blamed_until_ && now_ >= several_until_ &&
         std::ranges::count(route.attributes().path(), std::to_underlying(asn_)) == 0 &&
         !(route.is_tailed() && (route.catalog() == no_catalog ||
                                 is_in_a_tail(table, table.catalogs[route.catalog()], asn_)));
}

}  // namespace kestrel
