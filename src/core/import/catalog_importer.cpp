#include "core/import/catalog_importer.hpp"

#include "core/table/bundles.hpp"
#include "core/table/catalog_loads.hpp"

namespace kestrel {
namespace {

constexpr std::size_t most_changes = 96;  // in a batch

// The specimen's one announcement, if it has nothing else and that is of a default route.
const Announcement* only_default_route(const Update& specimen) {
  const auto& [classic, multiprotocol] = specimen.announced;
  const Announcement& one = classic.nlri.bytes.empty() ? multiprotocol : classic;
  const bool is_alone = specimen.withdrawn[0].bytes.empty() &&
                        specimen.withdrawn[1].bytes.empty() &&
                        classic.nlri.bytes.size() + multiprotocol.nlri.bytes.size() == 1;
  return is_alone ? &one : nullptr;
}

}  // namespace

CatalogImporter::Outcome CatalogImporter::head(const ImportProfile& profile, Update& specimen) {
  const Announcement* announcement = only_default_route(specimen);
  if (announcement == nullptr) return malformed_catalogs("a specimen is not just a default route");
  profile_ = &profile;
  family_ = announcement->nlri.family;
  is_for_each_entry_ =
      !specimen.treat_as_withdraw && (profile.depends_on_prefix() || profile.reads_labels());
  offer_.clear();
  if (specimen.treat_as_withdraw) return {};
  specimen.attributes.next_hop = announcement->next_hop;
  specimen.attributes.link_local_next_hop = announcement->link_local_next_hop;
  specimen_ = &specimen;
  if (is_for_each_entry_) return {};
  const Offer judged{policy_.judge(profile, specimen.attributes, specimen.path_fault, {})};
  judged.replace_lead(0, {}, true, offer_);
  return {};
}

CatalogImporter::Outcome CatalogImporter::take(Slot source, CatalogId catalog,
                                               const Record& record) {
  source_ = source;
  Change change{.set = record.set, .catalog = catalog};
  if (record.kind != RecordKind::withdraw) {
    if (profile_ == nullptr) return malformed_catalogs("an announcement has no head");
    change.family = family_;
    if (is_for_each_entry_) return assess_each_entry(change);
    if (!offer_.empty()) {
      Offer::name_after(catalog, offer_);
      change.ticket = assignments_.use(assignments_.ticket_for(offer_));
    }
  }
  changes_.push_back(change);
  return changes_.size() < most_changes ? Outcome{} : store_changes();
}

CatalogImporter::Outcome CatalogImporter::end_message() {
  profile_ = nullptr;
  return store_changes();
}

CatalogImporter::Outcome CatalogImporter::decode(const Change& change, EntrySet& entries) const {
  const Catalog& catalog = table_.catalogs[change.catalog];
  if (change.family.value_or(catalog.family) != catalog.family) {
    return malformed_catalogs("a catalog is not of its head's family");
  }
  if (!change.set.decode(catalog.size, entries)) return malformed_catalogs("a set is faulty");
  return {};
}

CatalogImporter::Outcome CatalogImporter::store_changes() {
  if (changes_.empty()) return {};
  Outcome outcome;
  if (!assignments_.intern_offers()) outcome = table_is_full();
  const auto load = [&](const Change& change, unsigned step) {
    // A short list mostly names twins, whose changes need nothing of the sets.
    const bool is_short = change.set.form == EncodedSet::Form::list;
    start_loading(table_, change.catalog, step, {.offers = !is_short, .twins = true}, ~0ULL);
  };
  for_each_loaded(std::span{changes_}, load, [&](const Change& change) {
    EntrySet entries;
    if (outcome) outcome = decode(change, entries);
    if (outcome) store(change, entries);
  });
  changes_.clear();
  if (!assignments_.install(source_)) return table_is_full();
  return outcome;
}

void CatalogImporter::store(const Change& change, EntrySet& entries) {
  Catalog& catalog = table_.catalogs[change.catalog];
  catalog.take_spilled(
      entries, [&](PrefixGroup rows) { assignments_.add(rows, change.ticket); },
      [&](Twin twin) { assign_odd_twin(catalog, twin, change.ticket); });
  if (entries.empty()) return;
  installer_.set_named_offer(source_, catalog, entries, assignments_.offer_for(change.ticket));
}

// The route has the entry's label, and the table another.
void CatalogImporter::assign_odd_twin(const Catalog& catalog, Twin twin, Ticket ticket) {
  if (ticket != Ticket::withdrawal) {
    const Label label = table_.prefixes.label(catalog.place_of_entry(twin.entry));
    const Offer whole{Offer{assignments_.words_of(ticket)}.replace_lead(0, label, false, whole_)};
    ticket = assignments_.ticket_for(whole.fitted_to(table_.prefixes.label(twin.row), fitted_));
  }
  assignments_.add(group_of(twin.row), ticket);
}

CatalogImporter::Outcome CatalogImporter::assess_each_entry(const Change& change) {
  EntrySet entries;
  Outcome outcome = store_changes();
  if (outcome) outcome = decode(change, entries);
  if (!outcome) return outcome;
  const Catalog& catalog = table_.catalogs[change.catalog];
  assessor_.begin(*profile_, specimen_->attributes, specimen_->path_fault, OfferId::none,
                  catalog.id);
  const auto assess = [&](PrefixGroup group) {
    assessor_.prefetch(group);
    assessor_.assess(group, true);
  };
  catalog.take_spilled(entries, assess, [&](Twin twin) {
    assessor_.assess_with(group_of(twin.row),
                          table_.prefixes.label(catalog.place_of_entry(twin.entry)));
  });
  for_each_block(catalog, entries, assess);
  if (!assignments_.install(source_)) return table_is_full();
  return {};
}

void CatalogImporter::reassess(const ImportProfile& profile, PrefixGroup places, OfferId old) {
  if (places.prefixes == 0) return;
  table_.unpack_received(old, received_);
  assessor_.begin(profile, received_, path_fault_of(table_.offers[old]), old,
                  table_.offers[old].catalog());
  assessor_.prefetch(places);
  assessor_.assess(places, true);
  assignments_.install(profile.source);
}

}  // namespace kestrel
