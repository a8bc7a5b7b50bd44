#pragma once

#include <functional>

#include "core/table/table.hpp"

// What the stages ask about labels and the paths in them, without reading each of them every time.

namespace kestrel {

void index_tails(Catalog& catalog, const CatalogBody& body);
[[nodiscard]] bool is_in_a_tail(const Table& table, const Catalog& catalog, Asn asn);

// Labels with equal values are in one class. Those without a value must each be judged.
using ClassifyLabel = std::function<std::optional<std::uint64_t>(LabelParts)>;
using ClassifyPrefix = std::function<std::uint64_t(const Prefix&)>;
// Divides a catalog. It remembers the answer for `policy`, which must stand for all that the two
// functions depend on. Either may be null.
LabelClasses classes_of(const Table& table, const Catalog& catalog, std::uint64_t policy,
                        const ClassifyLabel& classify, const ClassifyPrefix& test_prefix);

// Call for each prefix that gets a tailed offer: with its label, or for some that have theirs.
void note_origin(const Table& table, Offer offer, Label label);
void note_origins(const Table& table, Offer offer, PrefixGroup group);
// Whether the source's offers, tailed or not, have more origins than that. See OriginTally.
[[nodiscard]] bool has_more_origins_than(const Table& table, Slot source, std::size_t limit);
// How many they have. Up to `exact_above`, the count may include some that have gone.
[[nodiscard]] std::size_t count_origins(const Table& table, Slot source, std::size_t exact_above);

}  // namespace kestrel
