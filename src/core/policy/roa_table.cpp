#include "core/policy/roa_table.hpp"

#include <bit>
#include <boost/container_hash/hash.hpp>

namespace kestrel {

RoaTable::RoaTable(std::span<const Roa> records) {
  for (const Roa& roa : records) {
    index_.add(roa.prefix, {roa.max_length, std::bit_cast<decltype(Grant::asn)>(roa.asn)});
  }
  index_.seal();
}

RoaTable::RoaTable(std::span<const Roa> records, const std::shared_ptr<const RoaTable>& previous,
                   std::span<const Roa> changed)
    : RoaTable{records} {
  PrefixList::Builder builder;
  for (const Roa& roa : changed) builder.add(PrefixRange::or_longer(roa.prefix));
  changes_ = std::make_shared<const PrefixList>(std::move(builder));
  previous_ = previous;
}

std::size_t RoaTable::Routes::digest(const Prefix& prefix, Asn origin) {
  const auto bytes = prefix.address().bytes();
  return boost::hash_value(std::tuple{boost::hash_range(bytes.begin(), bytes.end()),
                                      prefix.family(), prefix.length(), origin});
}

template <typename Test>
std::size_t RoaTable::count(const Prefix& prefix, const Test& test) const {
  std::size_t own = 0;
  index_.any_covering(prefix, [&](const Grant& grant) {
    own += test(grant) ? 1 : 0;
    return false;
  });
  return whole_ ? whole_->count(prefix, test) - own : own;
}

// RFC 6811 §2.
Validity RoaTable::validate(const Prefix& prefix, Asn origin, bool at_any_length) const {
  const auto matches = [&](const Grant& grant) {
    return std::bit_cast<Asn>(grant.asn) == origin && origin != Asn{0} &&
           (prefix.length() <= grant.max_length || at_any_length);
  };
  if (whole_) [[unlikely]] {
    if (count(prefix, matches) > 0) return Validity::valid;
    return count(prefix, [](const Grant&) { return true; }) > 0 ? Validity::invalid
                                                                : Validity::not_found;
  }
  bool covered = false;
  const bool matched = index_.any_covering(prefix, [&](const Grant& grant) {
    covered = true;
    return matches(grant);
  });
  if (matched) return Validity::valid;
  return covered ? Validity::invalid : Validity::not_found;
}

}  // namespace kestrel
