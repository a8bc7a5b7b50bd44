#include "core/wire/catalog_records.hpp"

#include <fmt/format.h>

#include "core/wire/nlri.hpp"

namespace kestrel {
namespace {

using enum RecordKind;
using Form = EncodedSet::Form;

constexpr std::uint8_t several_flag = 1;
constexpr std::uint8_t losses_flag = 1;
constexpr std::uint8_t abstains_flag = 2;
constexpr std::uint8_t outside_flag = 4;
constexpr unsigned form_shift = 14;
constexpr std::size_t word_size = sizeof(std::uint64_t);

bool has_number(RecordKind kind) { return kind <= forget || kind == announce || kind == withdraw; }
bool has_serial(RecordKind kind) {
  return kind == name || kind == want || kind == have || kind == refuse ||
         (kind >= RecordKind::sync && kind <= answer_route);
}
bool has_bytes(RecordKind kind) { return kind == body || kind == path; }
bool has_set(RecordKind kind) { return kind == announce || kind == withdraw; }
bool has_path(RecordKind kind) {
  return kind == path || kind == announce || (kind >= ask && kind <= RecordKind::wait);
}

bool is_known(RecordKind kind, Features features) {
  if (kind == ask_route || kind == answer_route) return features.has(Feature::route_questions);
  if (kind == loss) return features.has(Feature::losses);
  if (kind == marker) return features.has(Feature::markers);
  return kind >= name && kind <= synced;
}

constexpr std::uint8_t other_provider_bit = 0x80;  // above the hops

Loss read_loss(Reader& reader) {
  Loss loss{reader.u32(), Asn{reader.u32()}, Asn{reader.u32()}, reader.u8()};
  loss.has_other_provider = (loss.hops & other_provider_bit) != 0;
  loss.hops &= Loss::most_hops;
  return loss;
}

// These return the rule that is broken, if any.
const char* read_name(Reader& reader, CatalogName& name) {
  const std::optional<Family> family = family_of(reader.u8(), unicast_safi);
  name.size = reader.u16();
  std::ranges::copy(reader.take(name.digest.size()), name.digest.begin());
  if (!family) return "a name's family is unknown";
  name.family = *family;
  return name.size == 0 || name.size > most_entries ? "a name has no entries, or too many"
                                                    : nullptr;
}

const char* read_set(Reader& reader, EncodedSet& set) {
  const unsigned lead = reader.u16();
  const std::size_t count = lead & ((1U << form_shift) - 1);
  set.form = static_cast<Form>(lead >> form_shift);
  if (set.form > Form::bitmap) return "a set's form is unknown";
  if (set.form == Form::bitmap && count > most_blocks) return "a set has too many words";
  set.bytes = reader.take(count * (set.form == Form::bitmap ? word_size : sizeof(Entry)));
  return nullptr;
}

const char* read_blame(Reader& reader, Blame& blamed) {
  blamed.asn = Asn{reader.u32()};
  const std::uint8_t flags = reader.u8();
  blamed.several = (flags & several_flag) != 0;
  return (flags & ~several_flag) != 0 ? "a blame has unknown flags" : nullptr;
}

const char* read_example(Reader& reader, RouteExample& example) {
  example.distance = reader.u16();
  const std::optional<Family> family = family_of(reader.u8(), unicast_safi);
  const unsigned length = reader.u8();
  if (!family) return "a question's family is unknown";
  if (length > address_bits(*family)) return "a question's prefix is too long";
  example.prefix = {Address{*family, reader.take(encoded_size(length) - 1)}, length};
  return nullptr;
}

// Unknown flags are ignored.
const char* read_marker(Reader& reader, Marker& read) {
  read.stage = Stage{reader.u8()};
  read.hops = reader.u8();
  const std::uint8_t flags = reader.u8();
  read.has_losses = (flags & losses_flag) != 0;
  read.abstains = (flags & abstains_flag) != 0;
  read.is_outside = (flags & outside_flag) != 0;
  return read.stage > Stage::done ? "a marker's stage is unknown" : nullptr;
}

void encode_marker(Marker one, Buffer& out) {
  out.u8(std::to_underlying(one.stage));
  out.u8(one.hops);
  out.u8((one.has_losses ? losses_flag : 0) | (one.abstains ? abstains_flag : 0) |
         (one.is_outside ? outside_flag : 0));
}

void encode_lead(Form form, std::size_t count, Buffer& out) {
  out.u16(static_cast<std::uint16_t>(std::to_underlying(form) << form_shift | count));
}

void encode_list(Form form, const EntrySet& entries, std::size_t count, Buffer& out) {
  encode_lead(form, count, out);
  for (const unsigned block : SetBits{entries.blocks()}) {
    for (const unsigned place : SetBits{entries.in_block(block)}) out.u16(entry_at(block, place));
  }
}

}  // namespace

std::unexpected<Notification> malformed_catalogs(std::string_view why) {
  return std::unexpected(
      Notification{ErrorCode::malformed_attribute_list, fmt::format("catalogs: {}", why)});
}

std::expected<void, Notification> read_record(Reader& reader, Record& record, Features features) {
  const RecordKind kind = record.kind = RecordKind{reader.u8()};
  if (!is_known(kind, features)) return malformed_catalogs("a record's kind is unknown");
  const char* fault = nullptr;
  if (has_number(kind)) record.number = reader.u16();
  if (has_serial(kind)) record.serial = reader.u16();
  if (has_path(kind)) record.path = reader.u16();
  if (has_bytes(kind)) record.bytes = reader.take(reader.u16());
  if (has_set(kind)) fault = read_set(reader, record.set);
  if (kind == name) fault = read_name(reader, record.name);
  if (kind == blame) fault = read_blame(reader, record.blame);
  if (kind == blame) record.time = Milliseconds{reader.u16()};
  if (kind == ask_route) fault = read_example(reader, record.example);
  if (kind == loss) record.loss = read_loss(reader);
  if (kind == marker) fault = read_marker(reader, record.marker);
  if (kind == path && record.bytes.size() > largest_specimen) fault = "a specimen is too long";
  if (!reader.ok()) fault = "a record is cut short";
  if (fault != nullptr) return malformed_catalogs(fault);
  return {};
}

bool EncodedSet::decode(std::size_t size, EntrySet& entries) const {
  bool is_valid = true;
  if (form == Form::bitmap) {
    const EntrySet all = EntrySet::all(size);
    is_valid = bytes.size() <= blocks_for(size) * word_size;
    for (unsigned block = 0; block * word_size < bytes.size(); ++block) {
      const std::uint64_t places = load_big_u64(&bytes[block * word_size]);
      is_valid &= (places & ~all.in_block(block)) == 0;
      entries.add(block, places & all.in_block(block));
    }
    return is_valid && !entries.empty();
  }
  if (form == Form::exceptions) entries |= EntrySet::all(size);
  for (std::size_t at = 0, least = 0; at < bytes.size(); at += sizeof(Entry)) {
    const Entry entry = load_big_u16(&bytes[at]);
    is_valid &= std::exchange(least, entry + 1) <= entry && entry < size;
    if (entry < size) form == Form::list ? entries.add(entry) : entries.remove(entry);
  }
  return is_valid && !entries.empty();
}

void encode(const Record& record, Buffer& out) {
  out.u8(std::to_underlying(record.kind));
  if (has_number(record.kind)) out.u16(record.number);
  if (has_serial(record.kind)) out.u16(record.serial);
  if (has_path(record.kind)) out.u16(record.path);
  if (has_bytes(record.kind)) {
    out.u16(static_cast<std::uint16_t>(record.bytes.size()));
    out.append(record.bytes);
  } else if (record.kind == name) {
    begin_body(record.name.family, record.name.size, out);
    out.append(record.name.digest);
  } else if (record.kind == blame) {
    out.u32(std::to_underlying(record.blame.asn));
    out.u8(record.blame.several ? several_flag : 0);
    out.u16(static_cast<std::uint16_t>(record.time.count()));
  } else if (record.kind == ask_route) {
    out.u16(record.example.distance);
    out.u8(static_cast<std::uint8_t>(afi_of(record.example.prefix.family())));
    encode(record.example.prefix, out);
  } else if (record.kind == loss) {
    out.u32(record.loss.id);
    out.u32(std::to_underlying(record.loss.reporter));
    out.u32(std::to_underlying(record.loss.lost));
    out.u8(record.loss.hops | (record.loss.has_other_provider ? other_provider_bit : 0));
  } else if (record.kind == marker) {
    encode_marker(record.marker, out);
  }
}

void encode(const EntrySet& entries, std::size_t size, Buffer& out) {
  const std::size_t count = entries.count();
  const unsigned words = std::bit_width(entries.blocks());
  if (std::min(count, size - count) * sizeof(Entry) > words * word_size) {
    encode_lead(Form::bitmap, words, out);
    for (unsigned block = 0; block < words; ++block) {
      store_big_u64(out.extend(word_size), entries.in_block(block));
    }
  } else if (count <= size - count) {
    encode_list(Form::list, entries, count, out);
  } else {
    EntrySet exceptions = EntrySet::all(size);
    exceptions -= entries;
    encode_list(Form::exceptions, exceptions, size - count, out);
  }
}

}  // namespace kestrel
