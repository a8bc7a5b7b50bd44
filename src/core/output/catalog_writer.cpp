#include "core/output/catalog_writer.hpp"

namespace kestrel {
namespace {

// Most rounds are small, and allocating is then a good part of one. A large round keeps nothing.
constexpr std::size_t bytes_kept = 2048;
constexpr std::size_t most_bytes_before_a_question = 4 * bytes_in_a_round;
constexpr std::size_t room_for_blame = 6;
constexpr std::size_t room_for_head = 3;

}  // namespace

void CatalogWriter::remove_recipient(unsigned position) {
  if (position < by_position_.size()) by_position_[position] = {};
  has_messages_ &= ~bit(position);
}

// A hold timer restarts only on a whole message, so on a slow link small ones are safer.
CatalogWriter::Taker& CatalogWriter::make_room(unsigned position, std::size_t size) {
  if (position >= by_position_.size()) by_position_.resize(position + 1);
  Taker& taker = by_position_[position];
  if (taker.open && taker.messages.size() - *taker.open + size > classic_message_limit) {
    finish_message(*std::exchange(taker.open, std::nullopt), taker.messages);
  }
  if (!taker.open) {
    taker.open = begin_message(MessageType::catalogs, taker.messages);
    taker.head = 0;
    taker.blame = {};
  }
  has_messages_ |= bit(position);
  fullest_ = std::max(fullest_, taker.messages.size() + size);
  return taker;
}

void CatalogWriter::write(const Record& record, SlotMask recipients) {
  constexpr std::size_t longest_without_bytes = 40;
  for (const unsigned position : SetBits{recipients}) {
    encode(record, make_room(position, longest_without_bytes + record.bytes.size()).messages);
  }
}

void CatalogWriter::encode_with_set(RecordKind kind, std::uint16_t number, NamedSet set) {
  record_.clear();
  encode({kind, number}, record_);
  encode(set.entries, set.size, record_);
}

std::size_t CatalogWriter::queued(unsigned position) const {
  const std::size_t unfinished =
      position < by_position_.size() ? by_position_[position].messages.size() : 0;
  return recipients_[position].out->size() + unfinished;
}

bool CatalogWriter::is_far_behind(unsigned position) const {
  return queued(position) > most_bytes_before_a_question;
}

void CatalogWriter::write_wait(Duration time, unsigned position) {
  if (is_far_behind(position)) return;
  write({.kind = RecordKind::wait, .time = std::chrono::ceil<Milliseconds>(time)}, bit(position));
}

void CatalogWriter::write_if_room(RecordKind kind, std::uint16_t number, NamedSet set,
                                  unsigned position) {
  if (is_far_behind(position)) return;
  encode_with_set(kind, number, set);
  make_room(position, record_.size()).messages.append(record_.bytes());
}

void CatalogWriter::append_route(unsigned position, Taker& taker, Blame blame, unsigned count) {
  if (std::exchange(taker.blame, blame) != blame) {
    encode({.kind = RecordKind::blame, .blame = blame}, taker.messages);
  }
  taker.messages.append(record_.bytes());
  ++recipients_[position].counters->updates;
  recipients_[position].counters->prefixes += count;
}

void CatalogWriter::withdraw(const Catalog& catalog, NamedSet set, SlotMask recipients) {
  const Blame blame = blames_.blame_for_losses_in(catalog.id);
  encode_with_set(RecordKind::withdraw, catalog.id, set);
  const unsigned count = set.entries.count();
  for (const unsigned position : SetBits{recipients}) {
    append_route(position, make_room(position, room_for_blame + record_.size()), blame, count);
  }
}

void CatalogWriter::announce(const Catalog& catalog, NamedSet set, const ExportedRoute& route,
                             std::uint64_t head, SlotMask recipients) {
  if (std::exchange(specimen_head_, head) != head) {
    constexpr std::array<std::uint8_t, 1> default_route{0};
    specimen_.clear();
    route.message().write(default_route, extended_message_limit, specimen_);
  }
  encode_with_set(RecordKind::announce, catalog.id, set);
  const unsigned count = set.entries.count();
  for (const unsigned position : SetBits{recipients}) {
    Taker& taker =
        make_room(position, room_for_head + specimen_.size() + room_for_blame + record_.size());
    if (std::exchange(taker.head, head) != head) {
      const std::optional<NextHop>& hop = recipients_[position].profile.next_hop[catalog.family];
      if (hop && route.has_our_next_hop()) {
        hop->write_to(specimen_.data() + route.message().next_hop_offset());
      }
      encode({.kind = RecordKind::head, .bytes = specimen_.bytes().subspan(header_size)},
             taker.messages);
    }
    append_route(position, taker, blames_.blame_for_new_routes_in(catalog.id), count);
  }
}

void CatalogWriter::finish() {
  for (const unsigned position : SetBits{std::exchange(has_messages_, 0)}) {
    Taker& taker = by_position_[position];
    Buffer& out = *recipients_[position].out;
    finish_message(std::exchange(taker.open, std::nullopt).value(), taker.messages);
    if (taker.messages.size() > bytes_kept && out.empty()) {
      out = std::move(taker.messages);
      continue;
    }
    out.append(taker.messages.bytes());
    if (taker.messages.size() > bytes_kept) taker.messages = {};
    taker.messages.clear();
  }
  fullest_ = 0;
}

}  // namespace kestrel
