#include "core/table/tails.hpp"

#include "core/base/effort.hpp"
#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

constexpr std::size_t most_classes = 16;
constexpr std::size_t most_ases_remembered = 1024;

// A Bloom filter, in which each AS has three bits of one word.
std::pair<std::size_t, std::uint64_t> bits_for(const Catalog& catalog, std::uint32_t asn) {
  const std::uint64_t hash = asn * 0x9e3779b97f4a7c15;
  return {(hash >> 30 & 0xffff) * catalog.ases_in_tails.size() >> 16,
          bit(hash >> 58) | bit(hash >> 52 & 63) | bit(hash >> 46 & 63)};
}

template <typename Visit>
void for_each_label(const Table& table, const Catalog& catalog, const Visit& visit) {
  const EntrySet all = EntrySet::all(catalog.size);
  for (const unsigned block : SetBits{all.blocks()}) {
    table.prefixes.labels(catalog.pages[block])
        .for_each(all.in_block(block),
                  [&](PrefixMask places, Label label) { visit(block, places, label); });
  }
}

// The page's places for which the source has a tailed offer that counts.
PrefixMask tailed_places(const Table& table, PageId id, Slot source) {
  const auto counts = [&](OfferId offer) {
    return offer != OfferId::none && table.offers[offer].is_tailed() &&
           OriginTally::counts(table.offers[offer].assessment());
  };
  const RoutePage& page = table.page(id);
  const Column column = page.column_of(source);
  PrefixMask places = 0;
  for (RowIndex row = 0; column != no_column && row < page.row_count(); ++row) {
    if (counts(page.offer(row, column))) places |= page.members(row);
  }
  if (page.use() != PageUse::entries) return places;
  for (const CatalogOffer& offer : table.catalog_of(id).offers) {
    if (offer.source == source && counts(offer.id)) {
      places |= offer.entries.in_block(table.catalogs.role(id).block);
    }
  }
  return places;
}

}  // namespace

void index_tails(Catalog& catalog, const CatalogBody& body) {
  std::size_t labels = 0;
  for (const BodyBlock& block : body.blocks) labels += count_bits(block.starts);
  catalog.ases_in_tails.resize(1 + labels / 4);
  for (const BodyBlock& block : body.blocks) {
    block.for_each_label([&](PrefixMask /*places*/, Label label) {
      for (const std::uint32_t asn : words_in(parts_of(label).tail)) {
        const auto [word, bits] = bits_for(catalog, asn);
        catalog.ases_in_tails[word] |= bits;
      }
    });
  }
}

bool is_in_a_tail(const Table& table, const Catalog& catalog, Asn asn) {
  const auto [word, bits] = bits_for(catalog, std::to_underlying(asn));
  if ((catalog.ases_in_tails[word] & bits) != bits) return false;
  auto& remembered = catalog.ases_looked_for;
  if (const auto known = remembered.find(asn); known != remembered.end()) return known->second;
  if (remembered.size() == most_ases_remembered) remembered.clear();
  bool is_found = false;
  for_each_label(table, catalog, [&](unsigned /*block*/, PrefixMask /*places*/, Label label) {
    is_found |= std::ranges::count(words_in(parts_of(label).tail), std::to_underlying(asn)) != 0;
  });
  return remembered[asn] = is_found;
}

LabelClasses classes_of(const Table& table, const Catalog& catalog, std::uint64_t policy,
                        const ClassifyLabel& classify, const ClassifyPrefix& test_prefix) {
  auto& remembered = catalog.classes_by_policy;
  for (const auto& [its_policy, classes] : remembered) {
    if (its_policy == policy) return classes;
  }
  auto classes = std::make_shared<std::vector<LabelClass>>();
  std::vector<std::optional<std::pair<std::uint64_t, std::uint64_t>>> keys;
  const auto add = [&](unsigned block, PrefixMask places, Label label,
                       std::optional<std::uint64_t> value, std::uint64_t tests) {
    auto key = value.transform([&](std::uint64_t of_label) { return std::pair{of_label, tests}; });
    if (keys.size() >= most_classes && std::ranges::count(keys, key) == 0) key.reset();
    const auto index = static_cast<std::size_t>(std::ranges::find(keys, key) - keys.begin());
    if (index == keys.size()) {
      keys.push_back(key);
      classes->push_back(
          {StoredEntries{catalog.size}, key ? std::optional{label} : std::nullopt, tests});
    }
    (*classes)[index].entries.add(block, places);
  };
  std::vector<std::uint64_t> tests(catalog.size);
  for (Entry entry = 0; test_prefix && entry < catalog.size; ++entry)
    tests[entry] = test_prefix(table.prefixes.prefix(catalog.place_of_entry(entry)));
  const auto sort = [&](unsigned block, PrefixMask places, Label label) {
    const std::optional<std::uint64_t> value = classify ? classify(parts_of(label)) : 0;
    while (places != 0) {
      PrefixMask alike = places;
      const std::uint64_t passed =
          keep_alike(alike, [&](unsigned place) { return tests[entry_at(block, place)]; });
      add(block, alike, label, value, passed);
      places &= ~alike;
    }
  };
  if (classify || test_prefix) {
    effort::spend(2UZ * catalog.size);
    for_each_label(table, catalog, sort);
  } else {
    classes->push_back(
        {StoredEntries{catalog.size}, table.prefixes.labels(catalog.pages[0]).of(0)});
    classes->back().entries |= EntrySet::all(catalog.size);
  }
  // Room for each neighbor's two policies, or every change would read all the labels again.
  if (remembered.size() > 2 * table.sources.size()) remembered.erase(remembered.begin());
  return remembered.emplace_back(policy, std::move(classes)).second;
}

void note_origin(const Table& table, Offer offer, Label label) {
  const Source& source = table.sources[offer.source()];
  if (!source.noted_origins || !offer.is_tailed() || !OriginTally::counts(offer.assessment()))
    return;
  source.noted_origins->insert(Asn{words_in(label).back()});
  if (source.noted_origins->size() > OriginTally::ceiling) source.noted_origins.reset();
}

void note_origins(const Table& table, Offer offer, PrefixGroup group) {
  if (!table.sources[offer.source()].noted_origins) return;
  table.prefixes.labels(group.page).for_each(group.prefixes, [&](PrefixMask /*part*/, Label label) {
    note_origin(table, offer, label);
  });
}

// Origins are noted as they come, and forgotten only by reading the table. That is needed only when
// those that have gone would make the difference.
bool has_more_origins_than(const Table& table, Slot source, std::size_t limit) {
  const OriginTally& tally = table.offers.origins();
  const auto is_only_in_tails = [&](Asn origin) { return !tally.has(source, origin); };
  std::shared_ptr<Origins>& noted = table.sources[source].noted_origins;
  std::size_t count = tally.count(source);
  if (noted && (count + noted->size() <= limit ||
                count + std::ranges::count_if(*noted, is_only_in_tails) <= limit)) {
    return false;
  }
  Origins origins;
  for (PageId id = 0; id < table.page_count() && table.sources[source].received != 0; ++id) {
    if (count > limit) break;
    if (!table.prefixes.has_tails(id)) continue;
    const auto count_origin = [&](PrefixMask /*places*/, Label label) {
      const Asn origin{words_in(label).back()};
      if (origins.insert(origin).second && is_only_in_tails(origin)) ++count;
    };
    table.prefixes.labels(id).for_each(tailed_places(table, id, source), count_origin);
  }
  if (count <= limit) noted = std::make_shared<Origins>(std::move(origins));
  return count > limit;
}

std::size_t count_origins(const Table& table, Slot source, std::size_t exact_above) {
  const OriginTally& tally = table.offers.origins();
  const auto at_most = [&] {
    const std::shared_ptr<Origins>& noted = table.sources[source].noted_origins;
    const auto is_only_in_tails = [&](Asn origin) { return !tally.has(source, origin); };
    return tally.count(source) + (noted ? std::ranges::count_if(*noted, is_only_in_tails) : 0);
  };
  const std::size_t count = at_most();
  const bool may_be_less = count > std::max(exact_above, tally.count(source));
  return may_be_less && !has_more_origins_than(table, source, count - 1) ? at_most() : count;
}

}  // namespace kestrel
