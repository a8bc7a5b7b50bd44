#include "core/import/catalog_importer.hpp"

#include "core/policy/fingerprint.hpp"
#include "core/table/bundles.hpp"
#include "core/table/catalog_loads.hpp"
#include "core/table/tails.hpp"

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
  tells_entries_apart_ =
      !specimen.treat_as_withdraw && (profile.depends_on_prefix() || profile.reads_labels());
  offer_.clear();
  specimen_ = nullptr;
  if (specimen.treat_as_withdraw) return {};
  specimen.attributes.next_hop = announcement->next_hop;
  specimen.attributes.link_local_next_hop = announcement->link_local_next_hop;
  specimen_ = &specimen;
  if (tells_entries_apart_) return {};
  const Offer judged{policy_.judge(profile, specimen.attributes, specimen.path_fault, {})};
  judged.replace_lead(0, {}, true, offer_);
  return {};
}

CatalogImporter::Outcome CatalogImporter::take(Slot source, CatalogId catalog,
                                               const Record& record) {
  source_ = source;
  table_.catalogs.prefetch(catalog);
  Change change{.set = record.set, .catalog = catalog};
  effort_ += effort_of(change);
  if (record.kind != RecordKind::withdraw) {
    if (profile_ == nullptr) return malformed_catalogs("an announcement has no head");
    change.family = family_;
    // Validity depends on the head and on the records of the moment, so it has no lasting classes.
    if (tells_entries_apart_ &&
        (profile_->server || profile_->is_guarded() || profile_->filter->uses_rpki()))
      return assess_each_entry(change);
    if (tells_entries_apart_ || (specimen_ != nullptr && table_.catalogs.has_tails(catalog)))
      return take_by_class(change);
    if (!offer_.empty()) {
      Offer::name_after(catalog, offer_);
      change.ticket = assignments_.use(assignments_.ticket_for(offer_));
    }
  }
  return add(change);
}

CatalogImporter::Outcome CatalogImporter::take_extras(Slot source, const Edition& edition,
                                                      RecordKind kind, const EntrySet& entries) {
  const auto is_meant = [&](const Edition::Extra& extra) { return entries.has(extra.entry); };
  effort_ += edition.extras().size() / block_size;
  if (std::ranges::none_of(edition.extras(), is_meant)) return {};
  source_ = source;
  if (kind == RecordKind::announce) {
    if (profile_ == nullptr) return malformed_catalogs("an announcement has no head");
    if (family_ != edition.name().family)
      return malformed_catalogs("a catalog is not of its head's family");
  }
  Outcome outcome = store_changes();
  if (!outcome) return outcome;
  const bool withdraws = kind == RecordKind::withdraw || specimen_ == nullptr;
  if (!withdraws) {
    assessor_.begin(*profile_, specimen_->attributes, specimen_->path_fault, OfferId::none,
                    edition.catalog());
  }
  for (const Edition::Extra& extra : edition.extras() | std::views::filter(is_meant)) {
    ++effort_;
    PrefixId id = table_.prefixes.find(extra.prefix);
    if (withdraws) {
      if (id != PrefixIndex::absent) assignments_.add(group_of(id), Ticket::withdrawal);
      continue;
    }
    if (id == PrefixIndex::absent) id = add_prefix(extra.prefix, edition.label_of(extra));
    if (id == PrefixIndex::absent) {
      outcome = table_is_full();
      break;
    }
    assessor_.assess_with(group_of(id), edition.label_of(extra), false);
  }
  return assignments_.install(source) ? outcome : table_is_full();
}

// With their labels, an edition's extras share an offer and a row. Only catalogs have tails.
PrefixId CatalogImporter::add_prefix(const Prefix& prefix, Label label) {
  const PrefixId id = table_.prefixes.find_or_insert(prefix);
  table_.add_pages();
  if (id != PrefixIndex::absent && !label.empty() && !has_tail(label))
    table_.prefixes.add_label(group_of(id), label);
  return id;
}

// Sets take a block or a bundle at a time, and rows an entry.
std::size_t CatalogImporter::effort_of(const Change& change) const {
  if (change.set.form == EncodedSet::Form::list) return change.set.bytes.size() / sizeof(Entry);
  const Catalog& catalog = table_.catalogs[change.catalog];
  return 1 + std::max<std::size_t>(blocks_for(catalog.size) / 8, catalog.bundles.size()) +
         (catalog.has_spilled_in_place ? catalog.spilled.count() : catalog.twins.size());
}

CatalogImporter::Outcome CatalogImporter::add(const Change& change) {
  changes_.push_back(change);
  return changes_.size() < most_changes ? Outcome{} : store_changes();
}

// Of the rules that no filter can override, only the one on loops reads a tail.
LabelClasses CatalogImporter::classes_for_policy(const Catalog& catalog) const {
  const Filter* filter = profile_->filter.get();
  const bool reads_labels = filter != nullptr && filter->depends_on_label();
  if (filter != nullptr && !reads_labels && !filter->depends_on_prefix()) filter = nullptr;
  Fingerprint policy;
  policy.add(profile_->own_asn, filter != nullptr ? filter->fingerprint() : 0);
  policy.add_each(profile_->other_asns);
  const auto is_ours = [this](std::uint32_t asn) {
    return Asn{asn} == profile_->own_asn || std::ranges::count(profile_->other_asns, Asn{asn}) != 0;
  };
  ClassifyLabel classify;
  if (reads_labels || catalog.has_tails) {
    classify = [=](LabelParts label) -> std::optional<std::uint64_t> {
      if (std::ranges::any_of(words_in(label.tail), is_ours)) return std::nullopt;
      return reads_labels ? filter->classify(label) : 0;
    };
  }
  return classes_of(table_, catalog, policy.value(), classify,
                    filter != nullptr ? filter->prefix_tests() : nullptr);
}

// The policy runs on a whole route, once for each class of entries.
CatalogImporter::Outcome CatalogImporter::take_by_class(Change change) {
  Catalog& catalog = table_.catalogs[change.catalog];
  classes_.push_back(classes_for_policy(catalog));
  EntrySet announced;
  if (Outcome decoded = decode(change, announced); !decoded) return decoded;
  EntrySet rejected;
  bool is_any_accepted = false;
  for (const auto& [entries, example, prefix_tests] : *classes_.back()) {
    ++effort_;
    change.among = &entries;
    const bool is_announced = announced.intersects(entries);
    Outcome outcome;
    if (example) {
      received_ = specimen_->attributes;
      add_label_to(received_, *example);
      const Offer judged{
          policy_.judge(*profile_, received_, specimen_->path_fault, {prefix_tests})};
      is_any_accepted |= judged.is_eligible();
      if (is_unwanted(judged.assessment())) rejected |= entries;
      if (!is_announced) continue;
      [[maybe_unused]] const Offer labelled{example->empty() ? judged.without_name(fitted_)
                                                             : judged.fitted_to(*example, fitted_)};
      assert(labelled.is_labelled() && labelled.is_tailed() == catalog.has_tails);
      Offer::name_after(change.catalog, fitted_);
      change.ticket = assignments_.use(assignments_.ticket_for(fitted_));
      outcome = add(change);
    } else if (is_announced) {
      outcome = assess_each_entry(change);
    }
    if (!outcome) return outcome;
  }
  // Their routes may come in a later message, after we have named the catalog to others.
  if (is_any_accepted) catalog.unwanted |= rejected;
  return {};
}

CatalogImporter::Outcome CatalogImporter::end_message() {
  profile_ = nullptr;
  const Outcome outcome = store_changes();
  classes_.clear();
  return outcome;
}

CatalogImporter::Outcome CatalogImporter::decode(const Change& change, EntrySet& entries) const {
  const Catalog& catalog = table_.catalogs[change.catalog];
  if (change.family.value_or(catalog.family) != catalog.family) {
    return malformed_catalogs("a catalog is not of its head's family");
  }
  if (!change.set.decode(catalog.size, entries)) return malformed_catalogs("a set is faulty");
  if (change.among != nullptr) entries &= *change.among;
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

// The route has the entry's tail, and the table another.
void CatalogImporter::assign_odd_twin(const Catalog& catalog, Twin twin, Ticket ticket) {
  if (ticket != Ticket::withdrawal) {
    const Label label = table_.prefixes.label(catalog.place_of_entry(twin.entry));
    const Offer whole{Offer{assignments_.words_of(ticket)}.spelled_out(label, whole_)};
    ticket = assignments_.ticket_for(whole.fitted_to(table_.prefixes.label(twin.row), fitted_));
  }
  assignments_.add(group_of(twin.row), ticket);
}

CatalogImporter::Outcome CatalogImporter::assess_each_entry(const Change& change) {
  EntrySet entries;
  Outcome outcome = store_changes();
  if (outcome) outcome = decode(change, entries);
  if (!outcome) return outcome;
  effort_ += entries.count();
  const Catalog& catalog = table_.catalogs[change.catalog];
  assessor_.begin(*profile_, specimen_->attributes, specimen_->path_fault, OfferId::none,
                  catalog.id);
  const auto assess = [&](PrefixGroup group) {
    assessor_.prefetch(group);
    assessor_.assess(group, true);
  };
  catalog.take_spilled(entries, assess, [&](Twin twin) {
    assessor_.assess_with(group_of(twin.row),
                          table_.prefixes.label(catalog.place_of_entry(twin.entry)), false);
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
