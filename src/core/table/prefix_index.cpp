#include "core/table/prefix_index.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

namespace kestrel {
namespace {

using boost::endian::load_big_u64;

// Up to this length, a prefix and its length byte fit one word.
constexpr unsigned longest_in_a_word = 56;

using WideKey = std::array<std::uint8_t, PrefixIndex::overread>;

constexpr std::size_t narrow_cell(Family family) { return family == Family::ipv4 ? 4 : 8; }
constexpr std::size_t wide_cell(Family family) {
  return family == Family::ipv4 ? 8 : sizeof(WideKey);
}

std::size_t cell_for(Family family, const std::uint8_t* encoded) {
  return encoded_size(*encoded) <= narrow_cell(family) ? narrow_cell(family) : wide_cell(family);
}

std::uint64_t word_key(const std::uint8_t* encoded) {
  return load_big_u64(encoded) & ~std::uint64_t{0} << (longest_in_a_word - *encoded);
}

WideKey wide_key(const std::uint8_t* encoded) {
  WideKey key{};
  const unsigned length = *encoded;
  std::memcpy(key.data(), encoded, encoded_size(length));
  if (length % 8 != 0) key[1 + length / 8] &= static_cast<std::uint8_t>(0xff00U >> (length % 8));
  return key;
}

WideKey wide_key(const Prefix& prefix) {
  WideKey key{static_cast<std::uint8_t>(prefix.length())};
  std::ranges::copy(prefix.address().bytes(), key.begin() + 1);
  return key;
}

// Bits past the length do not count (RFC 4271 §4.3).
bool is_same(const std::uint8_t* stored, const std::uint8_t* encoded) {
  const unsigned length = *stored;
  if (length <= longest_in_a_word) [[likely]] {
    return (load_big_u64(stored) ^ load_big_u64(encoded)) >> (longest_in_a_word - length) == 0;
  }
  return std::memcmp(stored, wide_key(encoded).data(), sizeof(WideKey)) == 0;
}

template <std::size_t cell_size>
void append_cells(const std::uint8_t* keys, PrefixMask prefixes, Buffer& out) {
  std::uint8_t* const start = out.prepare(page_size * cell_size);
  std::uint8_t* at = start;
  while (prefixes != 0) {
    const unsigned place = lowest_bit(prefixes);
    const std::uint8_t* key = keys + place * cell_size;
    if (cell_size == 4 && (prefixes >> place & 0xf) == 0xf && is_quartet(key)) {
      std::memcpy(at, key, quartet_size);
      at += quartet_size;
      prefixes ^= PrefixMask{0xf} << place;
    } else {
      const std::size_t size = encoded_size(*key);
      std::memcpy(at, key, cell_size);
      at += size;
      prefixes &= prefixes - 1;
    }
  }
  out.commit(at - start);
}

}  // namespace

std::uint32_t PrefixIndex::hash(Family family, const std::uint8_t* encoded) const {
  const std::uint64_t seed = seed_ + std::to_underlying(family);
  if (*encoded <= longest_in_a_word) [[likely]] {
    const std::uint64_t key = word_key(encoded);
    return static_cast<std::uint32_t>(XXH3_64bits_withSeed(&key, sizeof(key), seed));
  }
  const WideKey key = wide_key(encoded);
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(key.data(), key.size(), seed));
}

PrefixId PrefixIndex::find(Family family, const std::uint8_t* encoded, std::uint32_t hash) const {
  return ids_.find(hash, [&](PrefixId id) {
    return pages_[page_of(id)].family == family && is_same(key(id), encoded);
  });
}

PrefixId PrefixIndex::find(const Prefix& prefix) const {
  const WideKey encoded = wide_key(prefix);
  return find(prefix.family(), encoded.data(), hash(prefix.family(), encoded.data()));
}

PrefixId PrefixIndex::find_or_insert(const Prefix& prefix) {
  if (const PrefixId id = find(prefix); id != absent) return id;
  const WideKey encoded = wide_key(prefix);
  return insert(prefix.family(), encoded.data(), hash(prefix.family(), encoded.data()));
}

PrefixId PrefixIndex::insert(Family family, const std::uint8_t* encoded, std::uint32_t hash) {
  const std::size_t cell_size = cell_for(family, encoded);
  std::vector<PageId>& open_pages = pages_with_room(family, cell_size);
  const auto has_room = [&](const Page& page) {
    return page.is_open && page.family == family && page.cell_size == cell_size;
  };
  while (!open_pages.empty() && !has_room(pages_[open_pages.back()])) open_pages.pop_back();
  if (open_pages.empty()) {
    const PageId added = add_page_for(family, encoded);
    if (added == page_of(absent)) return absent;
    open_pages.push_back(added);
    pages_[added].is_open = true;
  }
  const PrefixId id = prefix_id(open_pages.back(), lowest_bit(~pages_[open_pages.back()].used));
  insert_at(id, family, encoded, hash);
  return id;
}

PageId PrefixIndex::add_page_for(Family family, const std::uint8_t* encoded) {
  if (vacant_pages_.empty()) {
    if (page_count() == page_of(absent)) return page_of(absent);
    vacant_pages_.push_back(page_count());
    pages_.emplace_back();
    labels_.emplace_back();
  }
  const PageId id = vacant_pages_.back();
  const std::size_t cell_size = cell_for(family, encoded);
  // The last narrow key is read as a whole word too.
  pages_[id] = {std::make_unique<std::uint8_t[]>(page_size * cell_size + 4), 0,
                static_cast<std::uint8_t>(cell_size), family};
  vacant_pages_.pop_back();
  return id;
}

bool PrefixIndex::insert_at(PrefixId id, Family family, const std::uint8_t* encoded,
                            std::uint32_t hash) {
  if (page_of(id) >= page_count()) return false;
  Page& page = pages_[page_of(id)];
  const unsigned place = place_of(id);
  const std::size_t cell_size = cell_for(family, encoded);
  if (page.family != family || page.cell_size != cell_size || (page.used & bit(place)) != 0) {
    return false;
  }
  std::uint8_t* cell = &page.keys[place * cell_size];
  if (cell_size == 4) {
    store_big_u32(cell, word_key(encoded) >> 32);
  } else if (cell_size == 8) {
    boost::endian::store_big_u64(cell, word_key(encoded));
  } else {
    std::ranges::copy(wide_key(encoded), cell);
  }
  page.used |= bit(place);
  if (page.used == ~PrefixMask{0}) page.is_open = false;
  if (*encoded == 0) default_routes_[family] = id;
  ids_.insert(hash, id, *this);
  ++size_;
  return true;
}

void PrefixIndex::release(PrefixGroup group) {
  Page& page = pages_[group.page];
  const PrefixMask released = group.prefixes & page.used;
  if (released == 0) return;
  std::array<std::uint32_t, page_size> hashes{};
  for (const unsigned place : SetBits{released}) {
    hashes[place] = hash_of(prefix_id(group.page, place));
    ids_.prefetch(hashes[place]);
  }
  for (const unsigned place : SetBits{released}) {
    ids_.erase(hashes[place], prefix_id(group.page, place), *this);
  }
  if (has_default_route({group.page, released})) default_routes_[page.family] = absent;
  labels_[group.page].remove(released);
  page.used &= ~released;
  size_ -= count_bits(released);
  if (page.used == 0) {
    if (page.is_open) std::erase(pages_with_room(page.family, page.cell_size), group.page);
    page = {};
    vacant_pages_.push_back(group.page);
  } else if (!std::exchange(page.is_open, true)) {
    pages_with_room(page.family, page.cell_size).push_back(group.page);
  }
}

PrefixMask PrefixIndex::take_run(PrefixId first, Nlri& nlri, unsigned most) const {
  if (page_of(first) >= page_count()) return 0;
  const Page& page = pages_[page_of(first)];
  if (page.family != nlri.family) return 0;
  const unsigned longest_run =
      std::min<unsigned>(most, std::countr_one(page.used >> place_of(first)));
  const std::size_t cell_size = page.cell_size;
  const std::uint8_t* stored = key(first);
  std::size_t offset = 0;
  unsigned run = 0;
  for (; run < longest_run && offset < nlri.bytes.size(); ++run, stored += cell_size) {
    while (cell_size == 4 && run + 4 < longest_run && offset + quartet_size < nlri.bytes.size() &&
           std::memcmp(stored, &nlri.bytes[offset], quartet_size) == 0 && is_quartet(stored)) {
      run += 4;
      stored += quartet_size;
      offset += quartet_size;
    }
    if (!is_same(stored, &nlri.bytes[offset])) break;
    offset += encoded_size(*stored);
  }
  nlri.bytes = nlri.bytes.subspan(offset);
  return run == 0 ? 0 : bit_run(place_of(first), run);
}

void PrefixIndex::append_nlri(PrefixGroup group, Buffer& out) const {
  const Page& page = pages_[group.page];
  if (page.cell_size == 4) {
    append_cells<4>(page.keys.get(), group.prefixes, out);
  } else if (page.cell_size == 8) {
    append_cells<8>(page.keys.get(), group.prefixes, out);
  } else {
    append_cells<sizeof(WideKey)>(page.keys.get(), group.prefixes, out);
  }
}

std::uint32_t PrefixIndex::hash_of(PrefixId id) const { return hash(family(page_of(id)), key(id)); }

std::vector<PageId>& PrefixIndex::pages_with_room(Family family, std::size_t cell_size) {
  return pages_with_room_[family][cell_size == narrow_cell(family) ? 0 : 1];
}

}  // namespace kestrel
