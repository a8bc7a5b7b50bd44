#include "core/forecast/import_growth.hpp"

#include "core/forecast/session_fates.hpp"
#include "core/import/assessor.hpp"

namespace kestrel {
namespace {

constexpr std::size_t offers_in_a_sample = 1024;
constexpr std::size_t most_prefixes_of_an_offer = 256;
constexpr PageId pages_in_a_sample = 64;

// The offers that import makes of some stored ones, apart from the table.
struct Trial {
  explicit Trial(const Table& of) : table{of}, assessor{of, results} {}

  std::vector<Edit> run(const ImportProfile& profile, OfferId offer, PrefixGroup ids) {
    std::vector<Edit> edits;
    assessor.begin(profile, offer);
    table.for_each_place(offer, ids, [&](PrefixGroup /*ids*/, PrefixGroup places) {
      assessor.assess(places, edits);
    });
    return edits;
  }

  const Table& table;
  Budget unlimited;
  OfferStore results{0, unlimited};
  Assessor assessor;
};

std::uint64_t rules_of(const ImportProfile& profile) {
  return profile.filter ? profile.filter->fingerprint() : 0;
}

class ImportGrowth {
 public:
  ImportGrowth(const Router& router, const Config& candidate,
               const std::shared_ptr<const RoaTable>& roas);

  [[nodiscard]] std::int64_t bytes() const;

 private:
  [[nodiscard]] const ImportProfile* profile_for(OfferId offer) const;
  [[nodiscard]] std::int64_t bytes_for_offers() const;
  [[nodiscard]] std::size_t bytes_for_split(PrefixGroup ids, RowId row) const;

  const Table& table_;
  std::vector<std::unique_ptr<ImportProfile>> profiles_;  // by slot; null if the rules stay
  std::size_t offers_ = 0;
};

ImportGrowth::ImportGrowth(const Router& router, const Config& candidate,
                           const std::shared_ptr<const RoaTable>& roas)
    : table_{router.rib().table()}, profiles_(table_.sources.size()) {
  RouterSettings settings{.config = {std::shared_ptr<void>{}, &candidate},
                          .roas = roas ? roas : router.settings().roas,
                          .meds = router.settings().meds};
  for (const SessionFate& fate : session_fates(router, candidate)) {
    if (fate.kind != SessionFate::Kind::kept || !fate.successor || !fate.neighbor->is_established())
      continue;
    const Connection& connection = *fate.neighbor->session().established();
    for (const Slot slot : fate.neighbor->slots()) {
      ImportProfile profile =
          make_import_profile(settings, *fate.successor, slot, connection.link,
                              connection.agreement, fate.neighbor->is_draining());
      if (rules_of(profile) == rules_of(router.import_profile(slot))) continue;
      profiles_[slot] = std::make_unique<ImportProfile>(std::move(profile));
      offers_ += table_.offers.count_of(slot);
    }
  }
}

const ImportProfile* ImportGrowth::profile_for(OfferId offer) const {
  return profiles_[table_.offers.source_of(offer)].get();
}

std::int64_t ImportGrowth::bytes() const {
  if (offers_ == 0) return 0;
  const PageId one_in = 1 + table_.page_count() / pages_in_a_sample;
  std::size_t for_rows = 0;
  for (PageId page = 0; page < table_.page_count(); page += one_in) {
    table_.rows.for_each_row(
        {page, table_.prefixes.used(page) & ~table_.twins.aliases(page)},
        [&](PrefixGroup ids, RowId row) { for_rows += bytes_for_split(ids, row); });
  }
  return bytes_for_offers() + static_cast<std::int64_t>(for_rows * one_in);
}

// The sample is of offers, and not of prefixes, since it matters into how many each one splits.
std::int64_t ImportGrowth::bytes_for_offers() const {
  const auto one_in = static_cast<OfferNumber>(offers_ / offers_in_a_sample) | 1U;
  Trial before{table_};
  Trial after{table_};
  std::map<OfferNumber, std::size_t> prefixes_tried;
  const auto sample = [&](PrefixGroup ids, RowId row) {
    for (const OfferId offer : table_.rows[row].offers()) {
      if (number_of(offer) % one_in != 0 || profile_for(offer) == nullptr) continue;
      std::size_t& tried = prefixes_tried[number_of(offer)];
      if (tried >= most_prefixes_of_an_offer) continue;
      tried += count_bits(ids.prefixes);
      before.results.intern(table_.offers[offer].words(), family_of(offer));
      after.run(*profile_for(offer), offer, ids);
    }
  };
  for (PageId page = 0; page < table_.page_count(); ++page)
    table_.rows.for_each_row({page, table_.prefixes.used(page) & ~table_.twins.aliases(page)},
                             sample);
  return static_cast<std::int64_t>(after.results.bytes() - before.results.bytes()) * one_in;
}

// Prefixes that the rules tell apart need rows of their own. Those of a catalog share a few.
std::size_t ImportGrowth::bytes_for_split(PrefixGroup ids, RowId row) const {
  const Row& routes = table_.rows[row];
  if (routes.is_class() || count_bits(ids.prefixes) == 1) return 0;
  Trial trial{table_};
  PrefixMask starts = bit(lowest_bit(ids.prefixes));
  for (const OfferId offer : routes.offers()) {
    if (profile_for(offer) == nullptr || home_of(offer) != 0) continue;
    for (const Edit& edit : trial.run(*profile_for(offer), offer, ids))
      starts |= edit.places & ~(edit.places << 1);
  }
  return (count_bits(starts) - 1) * (table_.bytes_for_a_row() + routes.heap_bytes());
}

}  // namespace

std::int64_t import_growth(const Router& router, const Config& candidate,
                           const std::shared_ptr<const RoaTable>& roas) {
  return ImportGrowth{router, candidate, roas}.bytes();
}

}  // namespace kestrel
