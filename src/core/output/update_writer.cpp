#include "core/output/update_writer.hpp"

#include <cstring>

namespace kestrel {
namespace {

constexpr std::size_t bytes_in_a_round = 60'000;

void set_next_hops(std::uint8_t* messages, std::span<const std::uint32_t> offsets,
                   const NextHop& hop) {
  const std::uint8_t* address = hop.address.bytes().data();
  if (hop.address.family() == Family::ipv4) {
    for (const std::uint32_t offset : offsets) std::memcpy(messages + offset, address, 4);
    return;
  }
  for (const std::uint32_t offset : offsets) {
    std::memcpy(messages + offset, address, 16);
    if (hop.link_local) std::memcpy(messages + offset + 16, hop.link_local->bytes().data(), 16);
  }
}

}  // namespace

void UpdateWriter::announce(PageId id, RowIndex row, SlotMask targets) {
  RoutePage& page = table_.page(id);
  const Bank bank = recipients_.bank();
  start_route(page.installed(row), table_.prefixes.family(id));
  // One pass, unless a filter or the message size treats the row's prefixes differently.
  for (PrefixMask rest = page.members(row); rest != 0;) {
    PrefixGroup group{id, rest};
    const SlotMask accepted = encode_for(targets & audience_, group);
    const RowIndex part = group.prefixes == rest ? row : table_.isolate(group);
    rest &= ~group.prefixes;

    const SlotMask refused = targets & ~accepted & page.delivery(part, bank).advertised;
    if (refused != 0) withdraw(id, part, refused, 0);
    const Delivery before = page.delivery(part, bank);
    deliveries_.set(page, part, group.prefixes,
                    {before.advertised | accepted, before.dirty & ~targets});
    if (accepted == 0) continue;

    if (accepted != announcing_.recipients || announcing_.nlri.size() >= bytes_in_a_round) {
      flush_announcements();
    }
    announcing_.recipients = accepted;
    announcing_.prefix_count += count_bits(group.prefixes);
    table_.prefixes.append_nlri(group, announcing_.nlri);
  }
}

void UpdateWriter::withdraw(PageId id, RowIndex row, SlotMask targets, SlotMask still_owed) {
  RoutePage& page = table_.page(id);
  const Delivery before = page.delivery(row, recipients_.bank());
  const PrefixGroup group{id, page.members(row)};
  deliveries_.set(page, row, group.prefixes,
                  {before.advertised & ~targets, before.dirty & ~(targets & ~still_owed)});
  const Family family = table_.prefixes.family(id);
  if (targets != withdrawing_.recipients || family != withdrawing_.family) flush_withdrawals();
  withdrawing_.recipients = targets;
  withdrawing_.family = family;
  withdrawing_.prefix_count += count_bits(group.prefixes);
  table_.prefixes.append_nlri(group, withdrawing_.nlri);
}

void UpdateWriter::withdraw_if_refused(PageId id, RowIndex row, SlotMask targets) {
  const RoutePage& page = table_.page(id);
  start_route(page.installed(row), table_.prefixes.family(id));
  for (PrefixMask rest = page.members(row); rest != 0;) {
    PrefixGroup group{id, rest};
    const SlotMask refused = targets & ~encode_for(targets, group);
    rest &= ~group.prefixes;
    if (refused != 0) withdraw(id, table_.isolate(group), refused, 0);
  }
}

void UpdateWriter::finish() {
  start_route(OfferId::none, Family::ipv4);
  for (Encoding& encoding : encodings_) share(encoding.block);
  flush_withdrawals();
  for (const unsigned position : SetBits{std::exchange(has_withdrawn_, 0)}) {
    const Recipient& recipient = recipients_[position];
    for (const Family family : all_families) {
      const Buffer nlri = std::move(withdrawn_[position][family]);
      recipient.counters->updates += encode_withdrawals({family, nlri.bytes()}, *recipient.out);
    }
  }
  withdrawn_bytes_ = fullest_ = 0;
}

bool UpdateWriter::has_written_enough() const {
  return fullest_ + announcing_.nlri.size() + withdrawn_bytes_ + withdrawing_.nlri.size() >=
         bytes_in_a_round;
}

bool UpdateWriter::continues_message(OfferId offer) const {
  return offer == offer_ && !announcing_.nlri.empty() &&
         fullest_ + announcing_.nlri.size() < bytes_in_a_round + classic_message_limit;
}

void UpdateWriter::start_route(OfferId offer, Family family) {
  if (offer == offer_ && family == announcing_.family) return;
  flush_announcements();
  offer_ = offer;
  announcing_.family = family;
  audience_ = recipients_.audience(table_, offer, family);
  encoded_ = 0;
  if (encodings_.size() < recipients_.kinds().size()) encodings_.resize(recipients_.kinds().size());
}

// Returns the targets that take the route, having narrowed `group` to prefixes that each of them
// treats alike.
SlotMask UpdateWriter::encode_for(SlotMask targets, PrefixGroup& group) {
  SlotMask accepted = 0;
  for (std::size_t kind = 0; targets != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind];
    const SlotMask asking = targets & members;
    if (asking == 0) continue;
    targets &= ~members;
    const ExportProfile& profile = recipients_[lowest_bit(members)].profile;
    Encoding& encoding = encodings_[kind];
    const PrefixClass prefix_class = narrow_to_one_class(profile, group);
    const bool is_encoded = (encoded_ & members) != 0;
    if (!is_encoded || encoding.prefix_class != prefix_class) {
      if (is_encoded) flush_announcements();
      encoding.route.encode(table_, offer_, announcing_.family, profile, prefix_class);
      encoding.prefix_class = prefix_class;
      encoded_ |= members;
    }
    const std::size_t room = encoding.route.room();
    if (room == 0) continue;
    if (room < largest_encoded_prefix) [[unlikely]] {
      const unsigned first = lowest_bit(group.prefixes);
      group.prefixes = bit(first);
      if (room < table_.prefixes.encoded_size_of(prefix_id(group.page, first))) continue;
    }
    accepted |= asking;
  }
  return accepted;
}

PrefixClass UpdateWriter::narrow_to_one_class(const ExportProfile& profile, PrefixGroup& group) {
  if (!profile.depends_on_prefix()) return {};
  table_.unpack(offer_, unfiltered_);
  return keep_alike(group.prefixes, [&](unsigned place) {
    return profile.classify(table_.prefixes.prefix(prefix_id(group.page, place)), unfiltered_);
  });
}

void UpdateWriter::flush_announcements() {
  if (announcing_.nlri.empty()) return;
  SlotMask left = announcing_.recipients;
  for (std::size_t kind = 0; left != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind] & left;
    if (members == 0) continue;
    left &= ~members;
    write_messages(encodings_[kind], members);
  }
  announcing_.nlri.clear();
  announcing_.prefix_count = 0;
}

void UpdateWriter::write_messages(Encoding& encoding, SlotMask recipients) {
  const Recipient& first = recipients_[lowest_bit(recipients)];
  Buffer& out = *first.out;
  Block& block = encoding.block;
  if (block.recipients != recipients || block.family != announcing_.family) {
    share(block);
    block.recipients = recipients;
    block.family = announcing_.family;
    block.start = out.size();
    block.fullest_before = 0;
    for (const unsigned position : SetBits{recipients}) {
      block.fullest_before = std::max(block.fullest_before, recipients_[position].out->size());
    }
  }
  const UpdateTemplate& message = encoding.route.message();
  std::size_t at = out.size();
  block.counters.updates +=
      message.write(announcing_.nlri.bytes(), first.profile.message_limit, out);
  block.counters.prefixes += announcing_.prefix_count;
  fullest_ = std::max(fullest_, block.fullest_before + out.size() - block.start);
  if (!encoding.route.has_our_next_hop()) return;
  for (; at < out.size(); at += load_big_u16(out.data() + at + marker_size)) {
    block.next_hops.push_back(
        static_cast<std::uint32_t>(at - block.start + message.next_hop_offset()));
  }
}

void UpdateWriter::share(Block& block) {
  if (block.recipients == 0) return;
  const Recipient& first = recipients_[lowest_bit(block.recipients)];
  const Bytes messages = first.out->bytes().subspan(block.start);
  for (const unsigned position : SetBits{std::exchange(block.recipients, 0)}) {
    const Recipient& recipient = recipients_[position];
    const bool is_copy = &recipient != &first;
    if (is_copy) recipient.out->append(messages);
    const std::optional<NextHop>& hop = recipient.profile.next_hop[block.family];
    if (hop && (!is_copy || hop != first.profile.next_hop[block.family])) {
      std::uint8_t* copy = recipient.out->data() + recipient.out->size() - messages.size();
      set_next_hops(copy, block.next_hops, *hop);
    }
    recipient.counters->updates += block.counters.updates;
    recipient.counters->prefixes += block.counters.prefixes;
  }
  block.next_hops.clear();
  block.counters = {};
}

void UpdateWriter::flush_withdrawals() {
  if (withdrawing_.nlri.empty()) return;
  withdrawn_.resize(
      std::max<std::size_t>(withdrawn_.size(), std::bit_width(withdrawing_.recipients)));
  for (const unsigned position : SetBits{withdrawing_.recipients}) {
    withdrawn_[position][withdrawing_.family].append(withdrawing_.nlri.bytes());
    recipients_[position].counters->prefixes += withdrawing_.prefix_count;
  }
  has_withdrawn_ |= withdrawing_.recipients;
  withdrawn_bytes_ += withdrawing_.nlri.size();
  withdrawing_.nlri.clear();
  withdrawing_.prefix_count = 0;
}

}  // namespace kestrel
