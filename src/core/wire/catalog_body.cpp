#include "core/wire/catalog_body.hpp"

#include <nettle/sha2.h>

#include "core/wire/message.hpp"

namespace kestrel {
namespace {

constexpr std::size_t starts_size = sizeof(BodyBlock::starts);

// By a prefix's length, the bits of its last byte that lie past it.
constexpr auto spare_bits = [] {
  std::array<std::uint8_t, 256> bits{};
  for (unsigned length = 0; length < bits.size(); ++length)
    bits.at(length) = (1U << (-length % 8)) - 1;
  return bits;
}();

// Null if all is well.
using Fault = const char*;

Fault read_prefixes(Reader& reader, CatalogBody& body, BodyBlock& block) {
  const Bytes rest = reader.rest();
  std::size_t at = 0;
  unsigned shortest = 1;
  unsigned longest = 0;
  unsigned stray_bits = 0;
  for (unsigned left = count_bits(block.places); left > 0;) {
    if (left >= 4 && at + quartet_size <= rest.size() && is_quartet(&rest[at])) {
#pragma GCC unroll 4
      for (unsigned count = 0; count < 4; ++count, at += 4)
        stray_bits |= rest[at + 3] & spare_bits[rest[at]];
      longest = std::max(longest, 24U);
      left -= 4;
      continue;
    }
    if (at >= rest.size() || at + encoded_size(rest[at]) > rest.size()) return "it is cut short";
    const unsigned length = rest[at];
    at += encoded_size(length);
    shortest = std::min(shortest, length);
    longest = std::max(longest, length);
    stray_bits |= rest[at - 1] & spare_bits[length];
    --left;
  }
  block.longest = longest;
  block.prefixes = reader.take(at);
  body.has_default_route |= shortest == 0;
  if (block.longest > address_bits(body.name.family)) return "a prefix is too long";
  return stray_bits != 0 ? "a prefix has bits set past its length" : nullptr;
}

Fault check_label(Label label, bool has_tails) {
  const auto [communities, tail] = parts_of(label);
  if (!can_be_label(has_tails ? communities : label)) {
    return "a label is too long or has a well-known community";
  }
  if (!has_tails) return nullptr;
  const auto path = words_in(tail);
  if (path.empty()) return "a label lacks its tail";
  const bool is_sound = path.size() <= longest_tail_in_a_label && std::ranges::count(path, 0U) == 0;
  return is_sound ? nullptr : "a tail is too long or has AS 0";
}

// A well-known community and a tail's mark both begin so. It reads one byte past each eight.
bool may_have_well_known(const std::uint8_t* bytes, std::size_t size) {
  using boost::endian::load_little_u64;
  constexpr std::uint64_t each = 0x0101010101010101;
  std::uint64_t found = 0;
  for (std::size_t at = 0; at < size; at += 8) {
    const std::uint64_t pairs = load_little_u64(bytes + at) & load_little_u64(bytes + at + 1);
    found |= (~pairs - each) & pairs;
  }
  return (found & 0x80 * each) != 0;
}

// Nearly every block plainly keeps the rules. Seeing that needs no loop over a label's communities,
// whose end the processor would guess wrong. It takes nothing from the reader if it is in doubt.
bool read_ordinary_labels(Reader& reader, BodyBlock& block) {
  const Bytes rest = reader.rest();
  std::size_t at = 0;
  std::size_t last_at = 0;
  std::uint64_t last_sign = 0;
  for (unsigned left = count_bits(block.starts); left > 0; --left) {
    if (at >= rest.size() || rest[at] - 1U >= most_communities_in_a_label) return false;
    const std::size_t end = at + 1 + rest[at] * community_size;
    if (end + sizeof(std::uint64_t) > rest.size()) return false;
    // Labels that differ here are not the same.
    const std::uint64_t sign = boost::endian::load_little_u64(&rest[at]) << 24 ^
                               boost::endian::load_little_u32(&rest[end - community_size]);
    if (std::exchange(last_sign, sign) == sign &&
        std::ranges::equal(rest.subspan(last_at, at - last_at), rest.subspan(at, end - at)))
      return false;
    last_at = std::exchange(at, end);
  }
  if (at == 0 || may_have_well_known(rest.data(), at)) return false;
  block.labels = reader.take(at);
  block.last_label_at = static_cast<std::uint16_t>(last_at);
  return true;
}

Fault read_labels(Reader& reader, CatalogBody& body, BodyBlock& block) {
  if ((block.starts & ~block.places) != 0) return "a label starts at no entry";
  if (!body.has_tails && read_ordinary_labels(reader, block)) return nullptr;
  const Bytes rest = reader.rest();
  Label last;
  bool is_first = &block == body.blocks.data() && (block.starts & 1) != 0;
  for (unsigned left = count_bits(block.starts); left > 0; --left) {
    const Label label = reader.take(reader.u8() * community_size);
    if (!reader.ok()) return "it is cut short";
    if (std::exchange(is_first, false)) body.has_tails = has_tail(label);
    if (const Fault fault = check_label(label, body.has_tails)) return fault;
    if (is_same_label(label, std::exchange(last, label))) return "a label starts twice";
    block.has_empty_label |= label.empty();
  }
  block.labels = rest.first(rest.size() - reader.rest().size());
  block.last_label_at = static_cast<std::uint16_t>(block.labels.size() - last.size() - 1);
  return body.has_tails && (block.starts & 1) == 0 ? "a label lacks its tail" : nullptr;
}

bool starts_label(std::span<const ListedPrefix> entries, std::size_t at) {
  return !is_same_label(entries[at].label, at % block_size == 0 ? Label{} : entries[at - 1].label);
}

}  // namespace

decltype(CatalogName::digest) digest_of(Bytes body) {
  decltype(CatalogName::digest) digest{};
  sha256_ctx hash{};
  sha256_init(&hash);
  sha256_update(&hash, body.size(), body.data());
  sha256_digest(&hash, digest.size(), digest.data());
  return digest;
}

std::expected<CatalogBody, std::string_view> read_body(Bytes bytes) {
  Reader reader{bytes};
  const std::optional<Family> family = family_of(reader.u8(), unicast_safi);
  const std::uint16_t size = reader.u16();
  if (bytes.size() > largest_body) return std::unexpected("it is too long");
  if (!family) return std::unexpected("its family is unknown");
  if (size == 0 || size > most_entries) return std::unexpected("it has no entries, or too many");

  CatalogBody body{{.size = size, .family = *family}, std::vector<BodyBlock>(blocks_for(size))};
  unsigned left = size;
  for (BodyBlock& block : body.blocks) {
    block.places = bit_run(0, std::min(left, block_size));
    left -= count_bits(block.places);
    block.starts = reader.u64();
    Fault fault = read_prefixes(reader, body, block);
    if (fault == nullptr) fault = read_labels(reader, body, block);
    if (fault != nullptr) return std::unexpected(fault);
  }
  if (!reader.empty()) return std::unexpected("bytes follow its last block");

  body.name.digest = digest_of(bytes);
  return body;
}

void write_body(std::span<const ListedPrefix> entries, Buffer& out) {
  begin_body(entries.front().prefix.family(), entries.size(), out);
  for (std::size_t first = 0; first < entries.size(); first += block_size) {
    const auto block =
        entries.subspan(first, std::min<std::size_t>(block_size, entries.size() - first));
    std::uint64_t starts = 0;
    for (unsigned place = 0; place < block.size(); ++place) {
      if (starts_label(block, place)) starts |= bit(place);
    }
    store_big_u64(out.extend(starts_size), starts);
    for (const ListedPrefix& entry : block) encode(entry.prefix, out);
    for (const unsigned place : SetBits{starts}) {
      out.u8(static_cast<std::uint8_t>(block[place].label.size() / community_size));
      out.append(block[place].label);
    }
  }
}

std::size_t entries_that_fit(std::span<const ListedPrefix> entries) {
  std::size_t size = 3;
  std::size_t count = 0;
  for (; count < std::min(entries.size(), most_entries); ++count) {
    size += encoded_size(entries[count].prefix.length());
    if (count % block_size == 0) size += starts_size;
    if (starts_label(entries, count)) size += 1 + entries[count].label.size();
    if (size > largest_body) break;
  }
  return count;
}

}  // namespace kestrel
