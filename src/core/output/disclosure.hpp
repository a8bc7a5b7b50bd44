#pragma once

#include "core/output/recipients.hpp"

namespace kestrel {

// The entries that were in the list under whose name the source's routes came.
EntrySet entries_named_by(const Table& table, const Catalog& catalog, Slot source);

// Takes from `shown` the entries to which our policy rejects every route. That some come by another
// path does not matter. Returns those of `recipients` who may see the others: none must have been
// marked by `source` to stay inside. It reads every spilled entry.
SlotMask may_see_entries(const Table& table, const Recipients& bank, const Catalog& catalog,
                         Slot source, SlotMask recipients, EntrySet& shown);

}  // namespace kestrel
