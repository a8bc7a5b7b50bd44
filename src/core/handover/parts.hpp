#pragma once

#include "core/handover/handover.hpp"

namespace kestrel::handover {

// The state numbers the neighbors from 1. Zero is the router itself.
using NeighborNumber = std::uint16_t;
// A bit for each number, in words of 64.
using NeighborSet = std::vector<std::uint64_t>;

// A load that is under way.
struct Loading {
  Router& router;
  Loader& state;
  Instant now;
  std::map<NeighborNumber, Slot> slots{{0, local_slot}};  // of those that have a session
  std::map<std::uint16_t, CatalogName> catalogs{};        // by our numbers

  [[nodiscard]] Slot slot_of(NeighborNumber number) const;
  // By bank.
  [[nodiscard]] std::vector<SlotMask> slots_of(const NeighborSet& neighbors) const;
  // Null unless the table has that catalog, under that number.
  [[nodiscard]] Catalog* find_catalog(std::uint16_t number) const;
  // An UPDATE's body that the state has of that neighbor. It is valid until the next call.
  Update& decode(Slot source, Bytes body);

  UpdateDecoder decoder{};
};

template <typename T>
T value_or_throw(std::expected<T, Notification> outcome) {
  if (!outcome) throw Error{to_string(outcome.error())};
  if constexpr (!std::is_void_v<T>) return *outcome;
}

// Calls `visit(record)` for each of those of docs/catalogs.md.
void for_each_record(Bytes records, const auto& visit) {
  for (Reader reader{records}; !reader.empty();) {
    Record record;
    value_or_throw(read_record(reader, record));
    visit(record);
  }
}

// Copies the bytes, for a reader that may look past their end.
inline Bytes padded(Bytes bytes, Buffer& room) {
  room.clear();
  room.append(bytes);
  std::fill_n(room.prepare(PrefixIndex::overread), PrefixIndex::overread, 0);
  return room.bytes();
}

// Calls `visit(ids, row)` until each of the page's prefixes that has any state has been in a call.
void for_each_row_in(const Table& table, PageId page, const auto& visit) {
  table.rows.for_each_row({page, table.prefixes.used(page)}, [&](PrefixGroup ids, RowId row) {
    if (row != no_row) visit(ids, row);
  });
}

// In the order of loading.
void save_neighbors(Router& router, Saver& state);
void load_neighbors(Loading& loading);

void save_catalogs(Router& router, Saver& state);
void load_catalogs(Loading& loading);

void save_received_routes(Router& router, Saver& state);
void load_received_routes(Loading& loading);

void save_our_numbers(Router& router, Saver& state);
void load_our_numbers(Loading& loading);

void save_flow_rules(Router& router, Saver& state);
void load_flow_rules(Loading& loading);

void save_path_lists(Router& router, Saver& state);
void load_path_lists(Loading& loading);
void save_sent_routes(Router& router, Saver& state);
std::vector<std::string> load_sent_routes(Loading& loading);

}  // namespace kestrel::handover
