#include "core/policy/roa_table.hpp"

#include <bit>
#include <boost/container_hash/hash.hpp>

namespace kestrel {

RoaTable::RoaTable(std::span<const Roa> records) {
  for (const Roa& roa : records) {
    index_.add(roa.prefix, {std::bit_cast<decltype(Grant::asn)>(roa.asn), roa.max_length});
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

RoaTable::Tally RoaTable::tally(const Prefix& prefix, Asn origin, std::uint8_t length) const {
  const Grant least{std::bit_cast<decltype(Grant::asn)>(origin), length};
  const auto is_origins = [&](const Grant& grant) { return grant.asn == least.asn; };
  Tally own;
  index_.any_covering(prefix, [&](const auto& grants) {
    const auto first = std::ranges::lower_bound(grants, least);
    own.covering += grants.size();
    own.matching += std::ranges::partition_point(first, grants.end(), is_origins) - first;
    return false;
  });
  if (!whole_) return own;
  const Tally all = whole_->tally(prefix, origin, length);
  return {all.covering - own.covering, all.matching - own.matching};
}

// RFC 6811 §2.
Validity RoaTable::validate(const Prefix& prefix, Asn origin, bool at_any_length) const {
  const Tally found =
      tally(prefix, origin, static_cast<std::uint8_t>(at_any_length ? 0 : prefix.length()));
  if (found.matching > 0 && origin != Asn{0}) return Validity::valid;
  return found.covering > 0 ? Validity::invalid : Validity::not_found;
}

}  // namespace kestrel
