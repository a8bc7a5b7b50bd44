#include "core/import/catalog_fetcher.hpp"

namespace kestrel {
namespace {

// A neighbor may name more than it announces, since a twin is in several catalogs.
constexpr std::size_t entries_for_a_prefix = 2;
constexpr std::size_t most_named_entries = 4'000'000;
constexpr std::size_t few_catalogs = 16;
constexpr std::size_t entries_for_a_catalog = 256;

constexpr Duration longest_silence = Seconds{1};
constexpr Duration longest_fetch = Seconds{5};
constexpr Duration look_interval = Milliseconds{250};

}  // namespace

void CatalogFetcher::remove_source(Slot source, Instant now) {
  if (source >= sources_.size()) return;
  SourceNames& names = sources_[source];
  for (std::size_t number = 0; number < names.bound.size(); ++number) {
    forget(source, static_cast<std::uint16_t>(number), now);
  }
  names = {.orphans = names.orphans};
}

bool CatalogFetcher::is_within(const Limits& limits, Slot source, const CatalogName& name,
                               bool is_known) const {
  const Usage& named = sources_[source].named;
  const Usage orphans = is_known ? Usage{} : sources_[source].orphans;
  const auto entries_of = [&](Family family) {
    return named.entries[family] + orphans.entries[family] +
           (family == name.family ? name.size : 0);
  };
  const std::size_t most = std::min(most_named_entries, entries_for_a_prefix * limits.total);
  return entries_of(Family::ipv4) + entries_of(Family::ipv6) <= most &&
         entries_of(name.family) <= entries_for_a_prefix * limits.of_family[name.family] &&
         named.catalogs + orphans.catalogs < few_catalogs + most / entries_for_a_catalog &&
         (is_known || has_room_for_catalogs(table_));
}

CatalogFetcher::Outcome CatalogFetcher::name(Slot source, const Record& record,
                                             const Limits& limits, Instant now) {
  if (source >= sources_.size()) sources_.resize(source + 1);
  SourceNames& names = sources_[source];
  if (catalog_of(source, record.number) != no_catalog || names.unanswered.contains(record.number)) {
    return malformed_catalogs("a number is bound twice");
  }
  const Namer namer{source, record.number, record.serial};
  CatalogId known = table_.catalogs.find(record.name);
  std::shared_ptr<const Edition> edition;
  if (const auto found = editions_.find(record.name);
      known == no_catalog && found != editions_.end()) {
    edition = found->second.lock();
    known = edition->catalog();
  }
  const auto fetch = fetches_.find(record.name);
  // One number for a catalog is enough, and more would lengthen lists that others' records search.
  const bool is_repeat = (known != no_catalog && is_bound_to(known, source)) ||
                         (fetch != fetches_.end() &&
                          std::ranges::count(fetch->second.namers, source, &Namer::source) != 0);
  if (is_repeat || !is_within(limits, source, record.name, known != no_catalog)) {
    reply(RecordKind::refuse, namer);
    return {};
  }
  names.named.add(record.name, 1);
  if (record.number >= names.bound.size()) names.bound.resize(record.number + 1, no_catalog);
  if (known != no_catalog) {
    charge_orphan(table_.catalogs[known], -1);
    bind(namer, table_.catalogs[known], edition);
    return {};
  }
  names.unanswered.emplace(record.number, record.name);
  Fetch& under_way = fetches_[record.name];
  under_way.namers.push_back(namer);
  if (under_way.namers.size() == 1) {
    ask_next(under_way, now);
    table_.prefixes.expect(entries_to_come_ += record.name.size, table_.budget.spare());
  }
  next_look_ = std::min(next_look_, now + look_interval);
  return {};
}

CatalogFetcher::Outcome CatalogFetcher::body(Slot source, const Record& record, Instant now) {
  if (source >= sources_.size()) return {};
  const auto unanswered = sources_[source].unanswered.find(record.number);
  if (unanswered == sources_[source].unanswered.end()) return {};
  const CatalogName name = unanswered->second;
  sources_[source].last_body = now;

  padded_.clear();
  padded_.append(record.bytes);
  std::fill_n(padded_.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  const auto body = read_body(padded_.bytes());
  if (!body) return malformed_catalogs("a body is faulty: " + std::string{body.error()});
  if (body->name != name) return malformed_catalogs("a body does not match its name");

  CatalogId known = table_.catalogs.find(name);  // we may have cut it meanwhile
  const auto edition = known == no_catalog ? edition_in(*body) : nullptr;
  if (edition) {
    known = edition->catalog();
    editions_.emplace(name, edition);
  }
  if (known != no_catalog) charge_orphan(table_.catalogs[known], -1);
  const auto catalog =
      known != no_catalog ? &table_.catalogs[known] : installer_.add_catalog(*body, source);
  if (!catalog) {
    if (catalog.error() == ShelvingFault::repeats_a_prefix) {
      return malformed_catalogs("a body has a prefix twice");
    }
    reply(RecordKind::refuse, give_up(source, record.number, now));
    return {};
  }
  for (const Namer namer : fetches_.at(name).namers) {
    SourceNames& names = sources_[namer.source];
    names.unanswered.erase(namer.number);
    // While we fetched what we have now cut ourselves, it may have named an edition of that.
    if (is_bound_to((*catalog)->id, namer.source)) {
      names.named.add(name, -1);
      reply(RecordKind::refuse, namer);
      continue;
    }
    bind(namer, **catalog, edition);
  }
  end_fetch(name);
  return {};
}

void CatalogFetcher::forget(Slot source, std::uint16_t number, Instant now) {
  if (source >= sources_.size()) return;
  SourceNames& names = sources_[source];
  if (const CatalogId id = catalog_of(source, number); id != no_catalog) {
    Catalog& catalog = table_.catalogs[id];
    names.bound[number] = no_catalog;
    const std::shared_ptr<const Edition>& edition = catalog.binding_of(source)->edition;
    names.named.add(edition ? edition->name() : catalog.name, -1);
    if (edition.use_count() == 1) editions_.erase(edition->name());
    std::erase_if(catalog.bindings,
                  [&](const Binding& binding) { return binding.source == source; });
    charge_orphan(catalog, 1);
  } else if (names.unanswered.contains(number)) {
    give_up(source, number, now);
  }
  reply(RecordKind::forget, {source, number});
}

// Unbinds a number that is unanswered.
CatalogFetcher::Namer CatalogFetcher::give_up(Slot source, std::uint16_t number, Instant now) {
  SourceNames& names = sources_[source];
  const CatalogName name = names.unanswered.at(number);
  names.unanswered.erase(number);
  names.named.add(name, -1);
  Fetch& fetch = fetches_.at(name);
  const auto place = std::ranges::find(fetch.namers, source, &Namer::source);
  const Namer namer = *place;
  fetch.namers.erase(place);
  if (fetch.namers.empty()) {
    end_fetch(name);
  } else if (fetch.asked == source) {
    ask_next(fetch, now);
  }
  return namer;
}

void CatalogFetcher::end_fetch(const CatalogName& name) {
  entries_to_come_ -= name.size;
  fetches_.erase(name);
}

bool CatalogFetcher::is_bound_to(CatalogId catalog, Slot source) const {
  return table_.catalogs[catalog].binding_of(source) != nullptr;
}

// A neighbor has one number for a catalog. So if it names two lists that are alike, they are twins.
std::shared_ptr<const Edition> CatalogFetcher::edition_in(const CatalogBody& body) const {
  const auto edition = Edition::recognize(table_, body);
  const auto is_bound = [&](Namer namer) { return is_bound_to(edition->catalog(), namer.source); };
  return edition && std::ranges::none_of(fetches_.at(body.name).namers, is_bound) ? edition
                                                                                  : nullptr;
}

void CatalogFetcher::bind(Namer namer, Catalog& catalog,
                          const std::shared_ptr<const Edition>& edition) {
  sources_[namer.source].bound[namer.number] = catalog.id;
  catalog.bindings.push_back({namer.source, namer.number, edition});
  catalog.has_had_editions |= edition != nullptr;
  reply(RecordKind::have, namer);
}

void CatalogFetcher::take_over(Slot source, std::uint16_t number, Catalog& catalog,
                               std::shared_ptr<const Edition> edition) {
  if (source >= sources_.size()) sources_.resize(source + 1);
  SourceNames& names = sources_[source];
  if (number >= names.bound.size()) names.bound.resize(number + 1, no_catalog);
  if (edition) edition = editions_.emplace(edition->name(), edition).first->second.lock();
  names.named.add(edition ? edition->name() : catalog.name, 1);
  charge_orphan(catalog, -1);
  bind({source, number}, catalog, edition);
  reply(RecordKind::forget, {source, number});
}

void CatalogFetcher::charge_orphan(const Catalog& catalog, int sign) {
  if (catalog.bindings.empty() && catalog.fetched_from != local_slot) {
    sources_[catalog.fetched_from].orphans.add(catalog.name, sign);
  }
}

void CatalogFetcher::reply(RecordKind kind, Namer namer) {
  reply_(namer.source, {.kind = kind, .number = namer.number, .serial = namer.serial});
}

void CatalogFetcher::ask_next(Fetch& fetch, Instant now) {
  const auto next = std::ranges::find(fetch.namers, false, &Namer::is_asked);
  if (next == fetch.namers.end()) return;
  next->is_asked = true;
  fetch.asked = next->source;
  fetch.asked_at = now;
  reply(RecordKind::want, *next);
}

Instant CatalogFetcher::run(Instant now) {
  if (now < next_look_) return next_look_;
  for (auto& [name, fetch] : fetches_) {
    const Instant last_sign = std::max(fetch.asked_at, sources_[fetch.asked].last_body);
    if (now >= std::min(last_sign + longest_silence, fetch.asked_at + longest_fetch)) {
      ask_next(fetch, now);
    }
  }
  if (!fetches_.empty()) return next_look_ = now + look_interval;
  fetches_.rehash(0);
  for (SourceNames& names : sources_) names.unanswered.rehash(0);
  padded_ = {};
  return next_look_ = never;
}

std::vector<Record> CatalogFetcher::unanswered_names(Slot source) const {
  std::vector<Record> names;
  for (const auto& [name, fetch] : fetches_) {
    for (const Namer namer : fetch.namers) {
      if (namer.source == source)
        names.push_back({RecordKind::name, namer.number, namer.serial, name});
    }
  }
  return names;
}

std::vector<std::uint16_t> CatalogFetcher::wanted_of(Slot source) const {
  std::vector<std::uint16_t> numbers;
  for (const auto& [name, fetch] : fetches_) {
    for (const Namer namer : fetch.namers) {
      if (namer.source == source && namer.is_asked) numbers.push_back(namer.number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

void CatalogFetcher::set_wanted(Slot source, std::span<const std::uint16_t> numbers) {
  for (auto& [name, fetch] : fetches_) {
    for (Namer& namer : fetch.namers) {
      if (namer.source != source) continue;
      namer.is_asked = std::ranges::binary_search(numbers, namer.number);
      if (namer.is_asked) fetch.asked = source;
    }
  }
}

bool CatalogFetcher::is_fetching() const {
  for (Slot source = 0; !fetches_.empty() && source < sources_.size(); ++source) {
    if (!sources_[source].unanswered.empty() && table_.sources[source].is_usable()) return true;
  }
  return false;
}

}  // namespace kestrel
