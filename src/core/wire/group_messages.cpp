#include "core/wire/group_messages.hpp"

#include <fmt/format.h>

#include "core/base/bits.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t labelled_flag = 1;

std::uint64_t read_mask(Reader& reader) {
  const std::uint64_t high = reader.u32();
  return high << 32 | reader.u32();
}

// Each begins with two bytes of ones. Looking for those is much quicker than reading the labels.
bool may_have_well_known(Bytes labels) {
  for (std::size_t at = 0; at + 1 < labels.size(); ++at) {
    const void* found = std::memchr(&labels[at], 0xff, labels.size() - 1 - at);
    if (found == nullptr) return false;
    at = static_cast<const std::uint8_t*>(found) - labels.data();
    if (labels[at + 1] == 0xff) return true;
  }
  return false;
}

void encode(Reference reference, Buffer& out) {
  std::uint8_t* bytes = out.extend(reference_size);
  store_big_u32(bytes, reference.group);
  store_big_u64(bytes + 4, reference.places);
}

template <typename EncodeLead>
std::size_t encode_messages(GroupMessage kind, std::span<const Reference> references, Buffer& out,
                            const EncodeLead& encode_lead) {
  std::size_t messages = 0;
  for (; !references.empty(); ++messages) {
    const std::size_t start = begin_message(kind, out);
    encode_lead();
    const std::size_t room = (extended_message_limit - (out.size() - start)) / reference_size;
    const std::size_t count = std::min({references.size(), references_in_a_message, room});
    assert(count > 0);
    for (const Reference reference : references.first(count)) encode(reference, out);
    references = references.subspan(count);
    finish_message(start, out);
  }
  return messages;
}

}  // namespace

std::unexpected<Notification> malformed_groups(std::string_view why) {
  return std::unexpected(
      Notification{ErrorCode::malformed_attribute_list, fmt::format("route groups: {}", why)});
}

std::expected<Reference, Notification> read_reference(Reader& reader) {
  const Bytes bytes = reader.take(reference_size);
  if (!reader.ok()) return malformed_groups("a reference is cut short");
  const Reference reference = decode_reference(bytes.data());
  if (reference.is_valid()) return reference;
  return malformed_groups(reference.group >= group_count ? "a group's number is too high"
                                                         : "a mask is zero");
}

std::expected<Definition, Notification> read_definition(Reader& reader) {
  const auto reference = read_reference(reader);
  if (!reference) return std::unexpected(reference.error());
  const std::optional<Family> family = family_of(reader.u8(), unicast_safi);
  const std::uint64_t starts = read_mask(reader);
  const Bytes prefixes = reader.take(reader.u16());
  const Bytes from_labels = reader.rest();
  std::size_t longest = 0;
  for (unsigned count = count_bits(starts); count > 0; --count) {
    longest = std::max(longest, reader.take(reader.u8() * community_size).size());
  }
  if (!reader.ok()) return malformed_groups("a definition is cut short");
  if (!family) return malformed_groups("a definition's family is unknown");
  if ((starts & ~reference->places) != 0) return malformed_groups("a label starts at no place");
  const Nlri nlri{*family, prefixes};
  if (!is_well_formed(nlri) || count_prefixes(prefixes) != count_bits(reference->places)) {
    return malformed_groups("a definition does not have one prefix for each place");
  }
  const Definition definition{*reference, nlri, starts,
                              from_labels.first(from_labels.size() - reader.rest().size())};
  bool has_only_labels = true;
  if (longest > largest_label || may_have_well_known(definition.labels)) {
    definition.for_each_label(
        [&](std::uint64_t, Label label) { has_only_labels &= can_be_label(label); });
  }
  if (!has_only_labels)
    return malformed_groups("a label is too long or has a well-known community");
  return definition;
}

std::expected<Specimen, Notification> read_specimen(Reader& reader) {
  const std::uint8_t flags = reader.u8();
  const Bytes update = reader.take(reader.u16());
  if (!reader.ok()) return malformed_groups("a specimen is cut short");
  if (update.size() > largest_specimen) return malformed_groups("a specimen is too long");
  if ((flags & ~labelled_flag) != 0) return malformed_groups("an announcement has unknown flags");
  return Specimen{update, flags == labelled_flag};
}

Bytes peek_at_references(Bytes& input) {
  Reader reader{input};
  reader.take(marker_size);
  const std::size_t length = std::max<std::size_t>(reader.u16(), header_size);
  const MessageType type{reader.u8()};
  Reader body{reader.take(length - header_size)};
  input = reader.rest();
  const GroupMessage kind{body.u8()};
  if (type != MessageType::route_groups) return {};
  if (kind == GroupMessage::announce) {
    body.u8();
    body.take(body.u16());
  }
  return kind == GroupMessage::announce || kind == GroupMessage::withdraw ? body.rest() : Bytes{};
}

std::size_t begin_message(GroupMessage kind, Buffer& out) {
  const std::size_t start = begin_message(MessageType::route_groups, out);
  out.u8(std::to_underlying(kind));
  return start;
}

void encode(const Definition& definition, Buffer& out) {
  encode(definition.reference, out);
  out.u8(static_cast<std::uint8_t>(afi_of(definition.nlri.family)));
  store_big_u64(out.extend(sizeof(definition.starts)), definition.starts);
  out.u16(static_cast<std::uint16_t>(definition.nlri.bytes.size()));
  out.append(definition.nlri.bytes);
  out.append(definition.labels);
}

std::size_t encode_references(GroupMessage kind, std::span<const Reference> references,
                              Buffer& out) {
  return encode_messages(kind, references, out, [] {});
}

std::size_t encode_announcements(Specimen specimen, std::span<const Reference> references,
                                 Buffer& out) {
  return encode_messages(GroupMessage::announce, references, out, [&] {
    out.u8(specimen.is_labelled ? labelled_flag : 0);
    out.u16(static_cast<std::uint16_t>(specimen.update.size()));
    out.append(specimen.update);
  });
}

}  // namespace kestrel
