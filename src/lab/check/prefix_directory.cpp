#include "lab/check/prefix_directory.hpp"

#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

constexpr unsigned max_short_length = 56;

constexpr std::size_t bytes_for(unsigned length) { return (length + 7) / 8; }

std::uint64_t short_key(unsigned length, Bytes address) {
  std::uint64_t key = 0;
  for (const std::uint8_t byte : address.first(bytes_for(length))) key = key << 8U | byte;
  return key << 8U | length;
}

template <typename Map, typename Key>
PrefixIndex look_up(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? PrefixDirectory::unknown : found->second;
}

}  // namespace

PrefixDirectory::PrefixDirectory(const std::vector<Prefix>& prefixes) {
  for (PrefixIndex index = 0; index < prefixes.size(); ++index) {
    const Prefix& prefix = prefixes[index];
    if (prefix.length() <= max_short_length) {
      short_[prefix.family()].emplace(short_key(prefix.length(), prefix.address().bytes()), index);
    } else {
      long_.emplace(prefix, index);
    }
  }
}

void PrefixDirectory::find_all(Family family, Bytes nlri, std::vector<Found>& found) const {
  found.clear();
  const auto& short_prefixes = short_[family];
  for (Reader reader{nlri}; !reader.empty();) {
    const auto offset = static_cast<std::uint32_t>(nlri.size() - reader.rest().size());
    const unsigned length = reader.u8();
    const Bytes address = reader.take(bytes_for(length));
    if (!reader.ok() || length > address_bits(family)) refuse("a dump holds a malformed prefix");
    found.push_back({length <= max_short_length
                         ? look_up(short_prefixes, short_key(length, address))
                         : look_up(long_, Prefix{Address{family, address}, length}),
                     offset});
  }
}

Prefix first_prefix(Family family, Bytes nlri) {
  return Prefix{Address{family, nlri.subspan(1, bytes_for(nlri[0]))}, nlri[0]};
}

}  // namespace kestrel::lab
