#include "core/output/update_writer.hpp"

#include "core/wire/path_ids.hpp"

namespace kestrel {
namespace {

// Recipients count as full only by what they have been handed.
constexpr std::size_t bytes_in_a_block = 8000;
// That nearly fills two messages.
constexpr std::size_t most_open_bytes = 7800;

bool has_announcements(Bytes messages) {
  for (; !messages.empty(); messages = messages.subspan(load_big_u16(&messages[marker_size]))) {
    if (load_big_u16(&messages[header_size]) != 0) continue;  // it withdraws IPv4 prefixes
    Reader attributes{messages.subspan(empty_update_size)};
    if (read_attribute(attributes).type != AttributeType::mp_unreach) return true;
  }
  return false;
}

// The clients whose withdrawals must pass the round. A client's replacement may prove to be a
// withdrawal only after a lone new route has been written, and that could trip its limit. With
// ADD-PATH, a round may concern one path twice, so its order must stand.
SlotMask needing_room_first(const Recipients& bank, const SharedRound& round, SlotMask among) {
  among &= bank.clients() & round.addressed();
  for (const unsigned position : SetBits{among}) {
    if (bank[position].profile.takes_other_paths()) among &= ~bit(position);
  }
  return among != 0 && has_announcements(round.messages().bytes.bytes()) ? among : 0;
}

}  // namespace

// The first label may go on with the open message, and the last stays open.
void UpdateWriter::announce_labelled(const ExportedRoute& route, PrefixGroup places,
                                     SlotMask recipients) {
  const PageLabels& labels = table_.prefixes.labels(places.page);
  PageLabels::Cursor cursor{labels};
  PrefixMask part = places.prefixes;
  go_on_with(route, cursor.narrow(part), places.page, recipients);
  const std::size_t earlier = nlri_.size();
  PrefixIndex::Ends ends;
  table_.prefixes.append_nlri(places, nlri_, ends);
  prefix_count_ += count_bits(places.prefixes);
  if (part == places.prefixes) return;

  nlri_.prepare(padding);
  put(labels.bytes(), labels_.prepare(labels.bytes().size() + padding));
  Block& block = block_for(recipients, family_, false);
  const std::size_t start = block.bytes.size();
  const std::size_t limit = recipients_[lowest_bit(recipients)].profile.message_limit;
  std::size_t sent = 0;
  Label label = cursor.narrow(part);
  for (PrefixMask left = places.prefixes ^ part; left != 0; left ^= part) {
    const std::size_t end = earlier + ends[std::bit_width(part) - 1];
    const Label padded{labels_.data() + (label.data() - labels.bytes().data()), label.size()};
    block.counters.updates +=
        route.message().write_padded({nlri_.data() + sent, end - sent}, limit, block.bytes, padded);
    sent = end;
    label = cursor.narrow(part = left);
  }
  label_ = label;
  nlri_.drop_front(sent);
  note_messages(block, start, route);
}

void UpdateWriter::end_route() {
  if (route_ == nullptr) return;
  const ExportedRoute& route = *std::exchange(route_, nullptr);
  Block& block = block_for(route_recipients_, family_, false);
  const std::size_t start = block.bytes.size();
  const std::size_t limit = recipients_[lowest_bit(route_recipients_)].profile.message_limit;
  block.counters.updates += route.message().write(nlri_.bytes(), limit, block.bytes, label_);
  block.counters.prefixes += std::exchange(prefix_count_, 0);
  nlri_.clear();
  note_messages(block, start, route);
}

void UpdateWriter::note_messages(Block& block, std::size_t start, const ExportedRoute& route) {
  written_ += block.bytes.size() - start;
  if (route.has_our_next_hop())
    block.note_next_hops(start, block.family, route.message().next_hop_offset());
  block.note_tags(start, tags_);
  if (block.bytes.size() >= bytes_in_a_block) hand_over(block);
}

inline void UpdateWriter::append(PrefixGroup places, PathIdentifier path, Buffer& nlri) {
  written_ -= nlri.size();
  if (path == 0) table_.prefixes.append_nlri(places, nlri);
  for (const unsigned place : SetBits{path != 0 ? places.prefixes : 0}) {
    nlri.u32(path);
    table_.prefixes.append_nlri({places.page, bit(place)}, nlri);
  }
  written_ += nlri.size();
}

void UpdateWriter::announce(const Ready& route, PrefixGroup places, Bytes nlri, SlotMask recipients,
                            PathIdentifier path) {
  Open* open = nullptr;
  for (Open& one : std::span{routes_}.first(std::min(routes_opened_, routes_.size()))) {
    if (one.route.key == route.key && one.recipients == recipients) open = &one;
  }
  if (open == nullptr) {
    open = &routes_[routes_opened_++ % routes_.size()];
    write(*open);
    const auto [lead, attributes] = route.bytes;
    std::uint8_t* const copy = open->bytes.prepare(lead.size() + attributes.size());
    put(attributes, put(lead, copy));
    open->route = route;
    open->route.bytes = {{copy, lead.size()}, {copy + lead.size(), attributes.size()}};
    if (route.tags != nullptr) open->route.tags = &(open->tags = *route.tags);
    open->recipients = recipients;
  }
  nlri.empty() ? append(places, path, open->nlri) : open->nlri.append(nlri);
  written_ += nlri.size();
  open->prefixes += count_bits(places.prefixes);
  if (open->nlri.size() >= most_open_bytes) write(*open);
}

void UpdateWriter::write(Open& open) {
  if (open.nlri.empty()) return;
  const Ready& route = open.route;
  const ExportProfile& profile = recipients_[lowest_bit(open.recipients)].profile;
  Block& block = block_for(open.recipients, route.family, false);
  const std::size_t start = block.bytes.size();
  block.counters.updates +=
      profile.path_ids[route.family]
          ? announce_paths(route.bytes, profile.message_limit - route.room, open.nlri.bytes(),
                           profile.message_limit, block.bytes)
          : route.bytes.write(open.nlri.bytes(), route.room, block.bytes);
  block.counters.prefixes += std::exchange(open.prefixes, 0);
  written_ += block.bytes.size() - start - open.nlri.size();
  open.nlri.clear();
  if (route.our_next_hop != 0) block.note_next_hops(start, route.family, route.our_next_hop);
  if (route.tags != nullptr) block.note_tags(start, *route.tags);
  if (block.bytes.size() >= bytes_in_a_block) hand_over(block);
}

void UpdateWriter::withdraw(PrefixGroup places, SlotMask recipients, PathIdentifier path) {
  if (places.prefixes == 0 || recipients == 0) return;
  Block& block = block_for(recipients, table_.prefixes.family(places.page), true);
  append(places, path, block.bytes);
  block.counters.prefixes += count_bits(places.prefixes);
  if (block.bytes.size() >= bytes_in_a_block) hand_over(block);
}

UpdateWriter::Block& UpdateWriter::block_for(SlotMask recipients, Family family, bool withdraws) {
  for (Block& block : std::span{blocks_}.first(std::min(opened_, blocks_.size()))) {
    if (block.recipients == recipients && block.family == family && block.withdraws == withdraws)
      return block;
  }
  Block& block = blocks_[opened_++ % blocks_.size()];
  hand_over(block);
  block.recipients = recipients;
  block.family = family;
  block.withdraws = withdraws;
  return block;
}

// Those whose copies are left to the threads that write. A few routes are not worth that among
// records. A route server has so many banks that even one client in each keeps the threads busy.
SlotMask UpdateWriter::sharers(SlotMask recipients, std::size_t bytes) const {
  const SlotMask worthwhile =
      recipients & ~(bytes < bytes_in_a_block ? recipients_.taking_catalogs() : 0);
  return (count_bits(worthwhile) >= least_sharers_ ? worthwhile : 0) |
         (recipients & (round_.addressed() | recipients_.clients()));
}

void UpdateWriter::hand_over(Block& block) {
  if (block.bytes.empty()) return;
  if (block.withdraws) {
    withdrawals_.clear();
    const Nlri nlri{block.family, block.bytes.bytes()};
    block.counters.updates = recipients_[lowest_bit(block.recipients)].profile.path_ids[nlri.family]
                                 ? withdraw_paths(nlri, withdrawals_.bytes)
                                 : encode_withdrawals(nlri, withdrawals_.bytes);
  }
  const SharedMessages& messages = block.withdraws ? withdrawals_ : block;
  SlotMask sharing = sharers(block.recipients, messages.bytes.size());
  if (block.withdraws) sharing &= ~needing_room_first(recipients_, round_, sharing);
  if (sharing != 0) round_.add(messages, sharing);
  effort::spend(count_bits(block.recipients));
  for (const unsigned position : SetBits{block.recipients}) {
    const Recipient& recipient = recipients_[position];
    if ((sharing & bit(position)) == 0)
      messages.copy(0, messages.bytes.size(), recipients_, position, *recipient.out);
    recipient.counters->updates += block.counters.updates;
    recipient.counters->prefixes += block.counters.prefixes;
  }
  block.clear();
  block.counters = {};
}

// Withdrawals go first, since a neighbor may limit its prefixes.
void UpdateWriter::finish() {
  const auto blocks = [this] {
    return std::span{blocks_}.first(std::min(opened_, blocks_.size()));
  };
  for (Block& block : blocks()) {
    if (block.withdraws) hand_over(block);
  }
  const std::size_t count = std::min(std::exchange(routes_opened_, 0), routes_.size());
  for (Open& open : std::span{routes_}.first(count)) write(open);
  for (Block& block : blocks()) hand_over(block);
  opened_ = 0;
}

}  // namespace kestrel
