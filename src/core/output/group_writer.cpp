#include "core/output/group_writer.hpp"

namespace kestrel {
namespace {

static_assert(page_of(PrefixIndex::absent) < group_count);

// Most rounds are small, and allocating is then a good part of one. A large round keeps nothing.
constexpr std::size_t bytes_kept = 2048;

void hand_over(Buffer& messages, Buffer& out) {
  if (messages.size() > bytes_kept && out.empty()) {
    out = std::move(messages);
    return;
  }
  out.append(messages.bytes());
  if (messages.size() > bytes_kept) messages = {};
  messages.clear();
}

void clear(std::vector<Reference>& references) {
  references.clear();
  if (references.capacity() * sizeof(Reference) > bytes_kept) references.shrink_to_fit();
}

}  // namespace

void GroupWriter::Taker::toggle(PrefixGroup group) {
  const std::size_t chunk = group.page / pages_in_a_chunk;
  if (chunk >= defined.size()) defined.resize(chunk + 1);
  if (!defined[chunk])
    defined[chunk] = std::make_unique<std::array<PrefixMask, pages_in_a_chunk>>();
  (*defined[chunk])[group.page % pages_in_a_chunk] ^= group.prefixes;
}

void GroupWriter::Taker::end_definitions() {
  if (open_definitions) finish_message(*open_definitions, definitions);
  open_definitions.reset();
}

void GroupWriter::add_recipient(unsigned position, std::uint32_t limit) {
  if (position >= by_position_.size()) by_position_.resize(position + 1);
  by_position_[position].room = limit;
  takers_ |= bit(position);
  holding_only_places_ |= bit(position);
}

void GroupWriter::remove_recipient(unsigned position) {
  if (position < by_position_.size()) by_position_[position] = {};
  takers_ &= ~bit(position);
  has_messages_ &= ~bit(position);
}

SlotMask GroupWriter::announce(PrefixGroup group, bool is_labelled, SlotMask takers,
                               SlotMask holders) {
  const unsigned count = count_bits(group.prefixes);
  const SlotMask knowing = holders & holding_only_places_;
  for (const unsigned position : SetBits{takers}) {
    Taker& taker = by_position_[position];
    const PrefixMask undefined =
        (knowing & bit(position)) != 0 ? 0 : group.prefixes & ~taker.defined_in(group.page);
    if (undefined != 0) {
      const bool would_leak_a_label =
          !is_labelled && (undefined & table_.prefixes.labels(group.page).labelled()) != 0;
      if (would_leak_a_label || count_bits(undefined) > taker.room) {
        takers &= ~bit(position);
        continue;
      }
      define({group.page, undefined}, taker);
    }
    refer_to(group, count, position, taker.announced);
  }
  awaiting_route_ |= takers;
  return takers;
}

void GroupWriter::prefetch(PageId page, SlotMask takers) const {
  table_.prefixes.prefetch_labels(page);
  for (const unsigned position : SetBits{takers}) {
    if (const PrefixMask* defined = by_position_[position].find(page)) prefetch_line(defined);
  }
}

void GroupWriter::end_route(const ExportedRoute& route, Family family, bool is_labelled,
                            SlotMask takers) {
  constexpr std::array<std::uint8_t, 1> default_route{0};
  specimen_.clear();
  route.message().write(default_route, extended_message_limit, specimen_);
  for (const unsigned position : SetBits{takers}) {
    const Recipient& recipient = recipients_[position];
    if (const auto& hop = recipient.profile.next_hop[family]; hop && route.has_our_next_hop()) {
      hop->write_to(specimen_.data() + route.message().next_hop_offset());
    }
    Taker& taker = by_position_[position];
    recipient.counters->updates += encode_announcements(
        {specimen_.bytes().subspan(header_size), is_labelled}, taker.announced, taker.messages);
    taker.announced.clear();
  }
  awaiting_route_ &= ~takers;
}

PrefixMask GroupWriter::withdraw(PrefixGroup group, unsigned position) {
  Taker& taker = by_position_[position];
  const PrefixMask defined = (holding_only_places_ & bit(position)) != 0
                                 ? group.prefixes
                                 : group.prefixes & taker.defined_in(group.page);
  if (defined != 0) refer_to({group.page, defined}, count_bits(defined), position, taker.withdrawn);
  return group.prefixes & ~defined;
}

void GroupWriter::finish() {
  for (const unsigned position : SetBits{std::exchange(has_messages_, 0)}) {
    Taker& taker = by_position_[position];
    const Recipient& recipient = recipients_[position];
    recipient.counters->updates +=
        encode_references(GroupMessage::withdraw, taker.withdrawn, taker.messages);
    write_definition(taker);
    taker.end_definitions();
    hand_over(taker.definitions, *recipient.out);
    hand_over(taker.messages, *recipient.out);
    clear(taker.announced);
    clear(taker.withdrawn);
  }
  fullest_ = 0;
  last_defined_ = {};
}

// A recipient that does not read is defined nothing more, so this cannot pile up.
void GroupWriter::forget(PrefixGroup group) {
  for (const unsigned position : SetBits{takers_}) {
    Taker& taker = by_position_[position];
    const Reference gone{group.page, group.prefixes & taker.defined_in(group.page)};
    if (gone.places == 0) continue;
    taker.toggle({group.page, gone.places});
    if ((gone.places & ~table_.page(group.page).members(no_row)) != 0)
      note_placeless(bit(position));
    taker.room += count_bits(gone.places);
    encode_references(GroupMessage::forget, {&gone, 1}, taker.definitions);
    has_messages_ |= bit(position);
  }
}

void GroupWriter::define(PrefixGroup group, Taker& taker) {
  if (group.page != taker.to_define.page) write_definition(taker);
  taker.to_define = {group.page, taker.to_define.prefixes | group.prefixes};
  taker.toggle(group);
  taker.room -= count_bits(group.prefixes);
}

void GroupWriter::write_definition(Taker& taker) {
  const PrefixGroup group = std::exchange(taker.to_define, {});
  if (group.prefixes == 0) return;
  if (group.page != last_defined_.page || group.prefixes != last_defined_.prefixes) {
    last_defined_ = group;
    for (Buffer* buffer : {&definition_, &nlri_, &labels_}) buffer->clear();
    table_.prefixes.append_nlri(group, nlri_);
    const PrefixMask starts = table_.prefixes.labels(group.page).append(group.prefixes, labels_);
    encode({{group.page, group.prefixes},
            {table_.prefixes.family(group.page), nlri_.bytes()},
            starts,
            labels_.bytes()},
           definition_);
  }
  if (taker.open_definitions &&
      taker.definitions.size() - *taker.open_definitions + definition_.size() >
          classic_message_limit) {
    taker.end_definitions();
  }
  if (!taker.open_definitions) {
    taker.open_definitions = begin_message(GroupMessage::define, taker.definitions);
  }
  taker.definitions.append(definition_.bytes());
}

void GroupWriter::refer_to(PrefixGroup group, unsigned count, unsigned position,
                           std::vector<Reference>& references) {
  if (references.empty() || references.back().group != group.page) {
    references.push_back({group.page});
  }
  references.back().places |= group.prefixes;
  recipients_[position].counters->prefixes += count;
  has_messages_ |= bit(position);
  const Taker& taker = by_position_[position];
  fullest_ = std::max(fullest_, taker.definitions.size() + taker.messages.size() +
                                    references.size() * reference_size);
}

}  // namespace kestrel
