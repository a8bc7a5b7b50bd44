#include "core/wire/catalog_body.hpp"

#include <nettle/sha2.h>

#include "core/wire/message.hpp"

namespace kestrel {
namespace {

constexpr std::size_t starts_size = sizeof(BodyBlock::starts);

// Null if all is well.
using Fault = const char*;

Fault read_prefixes(Reader& reader, CatalogBody& body, BodyBlock& block) {
  const Bytes rest = reader.rest();
  std::size_t at = 0;
  unsigned shortest = 1;
  unsigned longest = 0;
  unsigned stray_bits = 0;
  const auto note = [&](std::size_t size) {
    const unsigned length = rest[at];
    at += size;
    shortest = std::min(shortest, length);
    longest = std::max(longest, length);
    stray_bits |= rest[at - 1] & ((1U << (-length % 8)) - 1);
  };
  for (unsigned left = count_bits(block.places); left > 0;) {
    if (left >= 4 && at + quartet_size <= rest.size() && is_quartet(&rest[at])) {
#pragma GCC unroll 4
      for (unsigned count = 0; count < 4; ++count) note(quartet_size / 4);
      left -= 4;
      continue;
    }
    if (at >= rest.size() || at + encoded_size(rest[at]) > rest.size()) return "it is cut short";
    note(encoded_size(rest[at]));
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

Fault read_labels(Reader& reader, CatalogBody& body, BodyBlock& block) {
  if ((block.starts & ~block.places) != 0) return "a label starts at no entry";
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
