#pragma once

#include <optional>
#include <vector>

#include "core/output/blames.hpp"
#include "core/output/recipients.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

// About as much as a socket should queue.
inline constexpr std::size_t bytes_in_a_round = 60'000;

// Some entries, numbered as in the list that a neighbor knows.
struct NamedSet {
  const EntrySet& entries;
  std::size_t size = 0;  // of the list
};

// Puts the records of docs/catalogs.md into messages, for one bank.
class CatalogWriter {
 public:
  CatalogWriter(const Recipients& recipients, const Blames& blames)
      : recipients_{recipients}, blames_{blames} {}

  void remove_recipient(unsigned position);

  // One without a set.
  void write(const Record& record, SlotMask recipients);
  // An ASK or an ANSWER, with `number` for the catalog, and a WAIT. Nothing depends on them, so a
  // neighbor that is far behind gets none.
  void write_if_room(RecordKind kind, std::uint16_t number, NamedSet set, unsigned position);
  void write_wait(Duration time, unsigned position);
  void withdraw(const Catalog& catalog, NamedSet set, SlotMask recipients);
  // To recipients of one kind. `head` is a number that no other encoding has had.
  void announce(const Catalog& catalog, NamedSet set, const ExportedRoute& route,
                std::uint64_t head, SlotMask recipients);

  // Hands the messages to the recipients.
  void finish();
  [[nodiscard]] SlotMask has_messages() const { return has_messages_; }
  // The most that one recipient will be handed.
  [[nodiscard]] std::size_t fullest() const { return fullest_; }
  // All the bytes that wait for that recipient.
  [[nodiscard]] std::size_t queued(unsigned position) const;

 private:
  struct Taker {
    Buffer messages;
    std::optional<std::size_t> open;  // where the last one starts
    std::uint64_t head = 0;           // these two are in force in that
    Blame blame;
  };

  [[nodiscard]] bool is_far_behind(unsigned position) const;
  // Its open message has room for `size` bytes more.
  Taker& make_room(unsigned position, std::size_t size);
  void encode_with_set(RecordKind kind, std::uint16_t number, NamedSet set);
  void append_route(unsigned position, Taker& taker, Blame blame, unsigned count);

  const Recipients& recipients_;
  const Blames& blames_;
  std::vector<Taker> by_position_;
  SlotMask has_messages_ = 0;
  std::size_t fullest_ = 0;
  Buffer record_;
  Buffer specimen_;  // a whole UPDATE
  std::uint64_t specimen_head_ = 0;
};

}  // namespace kestrel
