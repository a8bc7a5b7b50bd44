#include "core/wire/update_encoder.hpp"

#include <algorithm>
#include <cassert>

#include "core/wire/attribute_encoder.hpp"
#include "core/wire/message.hpp"

namespace kestrel {
namespace {

constexpr std::size_t mp_header_size = 4;
constexpr std::size_t mp_family_size = 3;
// bgpdump shows only the first 8,192 prefixes of an UPDATE.
constexpr std::size_t longest_nlri = 16'384;

void write_length(std::size_t length, Buffer& out) { out.u16(static_cast<std::uint16_t>(length)); }

std::uint8_t* write_length(std::size_t length, std::uint8_t* out) {
  store_big_u16(out, static_cast<std::uint16_t>(length));
  return out + 2;
}

// Always with a two-byte length, so that the next hop has a fixed offset.
std::uint8_t* write_mp_header(AttributeType type, std::size_t length, std::uint8_t* out) {
  *out++ = attribute_flag::optional | attribute_flag::long_length;
  *out++ = std::to_underlying(type);
  return write_length(length, out);
}

void write_family(Family family, Buffer& out) {
  out.u16(afi_of(family));
  out.u8(unicast_safi);
}

void write_withdrawal(Nlri nlri, Buffer& out) {
  const std::size_t start = begin_message(MessageType::update, out);
  if (nlri.family == Family::ipv4) {
    write_length(nlri.bytes.size(), out);
    out.append(nlri.bytes);
    write_length(0, out);
  } else {
    write_length(0, out);
    write_length(mp_header_size + mp_family_size + nlri.bytes.size(), out);
    write_mp_header(AttributeType::mp_unreach, mp_family_size + nlri.bytes.size(),
                    out.extend(mp_header_size));
    write_family(nlri.family, out);
    out.append(nlri.bytes);
  }
  finish_message(start, out);
}

std::size_t size_without_prefixes(Bytes mp_reach_lead, std::size_t attributes) {
  return empty_update_size + attributes +
         (mp_reach_lead.empty() ? 0 : mp_header_size + mp_reach_lead.size());
}

template <auto copy, typename WriteAttributes>
std::size_t write_announcements(Bytes mp_reach_lead, std::size_t attributes,
                                const WriteAttributes& write_attributes, Bytes prefixes,
                                std::size_t message_limit, Buffer& out) {
  const std::size_t size = size_without_prefixes(mp_reach_lead, attributes);
  const std::size_t room = room_for_prefixes(size, message_limit);
  std::size_t count = 0;
  for (; !prefixes.empty(); ++count) {
    const Bytes part = leading_prefixes(prefixes, room);
    assert(!part.empty());
    prefixes = prefixes.subspan(part.size());

    const std::size_t length = size + part.size();
    assert(length <= extended_message_limit);
    std::uint8_t* at =
        write_length(0, write_header(MessageType::update, length, out.prepare(length + padding)));
    out.commit(length);
    if (mp_reach_lead.empty()) {
      copy(part, write_attributes(write_length(attributes, at)));
    } else {  // RFC 7606 §5.1: the multiprotocol attribute comes first
      at = write_length(length - empty_update_size, at);
      at = write_mp_header(AttributeType::mp_reach, mp_reach_lead.size() + part.size(), at);
      write_attributes(copy(part, copy(mp_reach_lead, at)));
    }
  }
  return count;
}

}  // namespace

// A hold timer restarts only on a whole message, so on a slow link small ones are safer.
std::size_t room_for_prefixes(std::size_t size, std::size_t message_limit) {
  const bool is_small = size <= classic_message_limit / 2;
  return is_small ? classic_message_limit - size : std::min(message_limit - size, longest_nlri);
}

std::size_t room_for_withdrawals() {
  return classic_message_limit - empty_update_size - mp_header_size - mp_family_size;
}

void UpdateTemplate::set(const Attributes& attributes, Family family, bool four_byte_as) {
  const bool classic = has_classic_next_hop(attributes, family);
  attributes_.clear();
  gap_.reset();
  mp_reach_lead_.clear();
  next_hop_offset_ =
      empty_update_size + encode_attributes(attributes, four_byte_as, classic, attributes_);
  size_ = empty_update_size + attributes_.size();
  attributes_.prepare(padding);
  if (classic) return;

  write_family(family, mp_reach_lead_);
  next_hop_offset_ = empty_update_size + mp_header_size + mp_family_size + 1;  // past its length
  encode_mp_next_hop(attributes, mp_reach_lead_);
  mp_reach_lead_.u8(0);  // reserved
  mp_reach_lead_.prepare(padding);
  size_ += mp_header_size + mp_reach_lead_.size();
}

[[gnu::noinline]] const UpdateTemplate::Gap& UpdateTemplate::find_gap() const {
  Gap& gap = gap_.emplace(Gap{});
  for (Reader reader{attributes_.bytes()}; !reader.empty();) {
    const RawAttribute attribute = read_attribute(reader);
    if (attribute.type > AttributeType::communities) break;
    gap.end = attributes_.size() - reader.rest().size();
    if (attribute.type == AttributeType::communities) {
      gap.value = gap.end - attribute.value.size();
      gap.flags = attribute.flags & ~attribute_flag::long_length;
    } else {
      gap.start = gap.value = gap.end;
    }
  }
  return gap;
}

std::size_t UpdateTemplate::attributes_size(Label label) const {
  if (label.empty()) return attributes_.size();
  const std::size_t header = label.size() + gap().end - gap().value > 0xff ? 4 : 3;
  return attributes_.size() - (gap().value - gap().start) + header + label.size();
}

template <auto copy>
std::uint8_t* UpdateTemplate::write_attributes(Label label, std::uint8_t* out) const {
  if (label.empty()) return copy(attributes_.bytes(), out);
  const Gap& at = gap();
  const std::size_t length = label.size() + at.end - at.value;
  out = copy(attributes_.bytes().first(at.start), out);
  *out++ = at.flags | (length > 0xff ? attribute_flag::long_length : 0);
  *out++ = std::to_underlying(AttributeType::communities);
  if (length > 0xff) *out++ = static_cast<std::uint8_t>(length >> 8);
  *out++ = static_cast<std::uint8_t>(length);
  return copy(attributes_.bytes().subspan(at.value), copy(label, out));
}

[[gnu::flatten]] std::size_t UpdateTemplate::write(Bytes prefixes, std::size_t message_limit,
                                                   Buffer& out, Label label) const {
  return write_announcements<put>(
      mp_reach_lead_.bytes(), attributes_size(label),
      [&](std::uint8_t* at) { return write_attributes<put>(label, at); }, prefixes, message_limit,
      out);
}

[[gnu::flatten]] std::size_t UpdateTemplate::write_padded(Bytes prefixes, std::size_t message_limit,
                                                          Buffer& out, Label label) const {
  return write_announcements<put_padded>(
      mp_reach_lead_.bytes(), attributes_size(label),
      [&](std::uint8_t* at) { return write_attributes<put_padded>(label, at); }, prefixes,
      message_limit, out);
}

[[gnu::flatten]] std::size_t EncodedRoute::write(Bytes prefixes, std::size_t room,
                                                 Buffer& out) const {
  return write_announcements<put>(
      mp_reach_lead, attributes.size(), [this](std::uint8_t* at) { return put(attributes, at); },
      prefixes, size_without_prefixes(mp_reach_lead, attributes.size()) + room, out);
}

bool UpdateTemplate::operator==(const UpdateTemplate& other) const {
  return std::ranges::equal(attributes_.bytes(), other.attributes_.bytes()) &&
         std::ranges::equal(mp_reach_lead_.bytes(), other.mp_reach_lead_.bytes());
}

std::size_t encode_withdrawals(Nlri nlri, Buffer& out) {
  const std::size_t room = room_for_withdrawals();
  std::size_t count = 0;
  for (; !nlri.bytes.empty(); ++count) {
    const Bytes part = leading_prefixes(nlri.bytes, room);
    write_withdrawal({nlri.family, part}, out);
    nlri.bytes = nlri.bytes.subspan(part.size());
  }
  return count;
}

// RFC 4724 §2: a withdrawal of nothing.
void encode_end_of_rib(Family family, Buffer& out) { write_withdrawal({family, {}}, out); }

}  // namespace kestrel
