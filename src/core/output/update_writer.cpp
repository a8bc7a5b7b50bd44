#include "core/output/update_writer.hpp"

namespace kestrel {
namespace {

// Recipients count as full only by what they have been handed.
constexpr std::size_t bytes_in_a_block = 8000;
constexpr unsigned least_sharers = 8;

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
  if (route.has_our_next_hop()) block.note_next_hops(start, block.family, route.message());
  block.note_tags(start, tags_);
  if (block.bytes.size() >= bytes_in_a_block) hand_over(block);
}

void UpdateWriter::withdraw(PrefixGroup places, SlotMask recipients) {
  if (places.prefixes == 0 || recipients == 0) return;
  Block& block = block_for(recipients, table_.prefixes.family(places.page), true);
  written_ -= block.bytes.size();
  table_.prefixes.append_nlri(places, block.bytes);
  written_ += block.bytes.size();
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
// records, and a client's withdrawals go ahead of its share of the round.
SlotMask UpdateWriter::sharers(SlotMask recipients, std::size_t bytes) const {
  recipients &= ~recipients_.clients();
  const SlotMask worthwhile = recipients & ~(bytes < bytes_in_a_block ? names_.takers() : 0);
  return (count_bits(worthwhile) >= least_sharers ? worthwhile : 0) |
         (recipients & round_.addressed());
}

void UpdateWriter::hand_over(Block& block) {
  if (block.bytes.empty()) return;
  if (block.withdraws) {
    withdrawals_.clear();
    block.counters.updates =
        encode_withdrawals({block.family, block.bytes.bytes()}, withdrawals_.bytes);
  }
  const SharedMessages& messages = block.withdraws ? withdrawals_ : block;
  const SlotMask sharing = sharers(block.recipients, messages.bytes.size());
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
  const std::span open =
      std::span{blocks_}.first(std::min(std::exchange(opened_, 0), blocks_.size()));
  for (Block& block : open) {
    if (block.withdraws) hand_over(block);
  }
  for (Block& block : open) hand_over(block);
}

}  // namespace kestrel
