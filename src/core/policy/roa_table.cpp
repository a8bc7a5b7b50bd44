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

RoaTable::RoaTable(const std::shared_ptr<const RoaTable>& table)
    : whole_{table->whole_ ? table->whole_ : table}, is_left_out_{table->is_left_out_} {
  is_left_out_.resize(whole_->size());
}

std::size_t RoaTable::Routes::digest(const Prefix& prefix, Asn origin) {
  const auto bytes = prefix.address().bytes();
  return boost::hash_value(std::tuple{boost::hash_range(bytes.begin(), bytes.end()),
                                      prefix.family(), prefix.length(), origin});
}

bool RoaTable::leave_out(const Roa& roa) {
  const Grant* grant = whole_->index_.find(
      roa.prefix, {std::bit_cast<decltype(Grant::asn)>(roa.asn), roa.max_length});
  if (grant == nullptr) return false;
  const std::size_t position = whole_->index_.position_of(roa.prefix.family(), *grant);
  if (is_left_out_[position]) return false;
  is_left_out_[position] = true;
  return true;
}

// RFC 6811 §2.
Validity RoaTable::validate(const Prefix& prefix, Asn origin, bool at_any_length) const {
  const CoveringIndex<Grant>& index = whole_ ? whole_->index_ : index_;
  const Grant least{std::bit_cast<decltype(Grant::asn)>(origin),
                    static_cast<std::uint8_t>(at_any_length ? 0 : prefix.length())};
  const auto is_origins = [&](const Grant& grant) { return grant.asn == least.asn; };
  const auto counts = [&](const Grant& grant) {
    return !whole_ || !is_left_out_[index.position_of(prefix.family(), grant)];
  };
  bool is_covered = false;
  const bool matches = index.any_covering(prefix, [&](const auto& grants) {
    is_covered = is_covered || std::ranges::any_of(grants, counts);
    const auto first = std::ranges::lower_bound(grants, least);
    return std::any_of(first, std::ranges::partition_point(first, grants.end(), is_origins),
                       counts);
  });
  if (matches && origin != Asn{0}) return Validity::valid;
  return is_covered ? Validity::invalid : Validity::not_found;
}

// The index shows no prefixes. A run of records has the shortest one at which it is the nearest.
std::vector<Roa> RoaTable::covering(const Prefix& prefix, std::size_t most) const {
  const CoveringIndex<Grant>& index = whole_ ? whole_->index_ : index_;
  std::vector<Roa> records;
  const Grant* last_run = nullptr;
  for (unsigned length = 0; length <= prefix.length(); ++length) {
    const Prefix cover{prefix.address(), length};
    index.any_covering(cover, [&](const auto& grants) {
      if (std::exchange(last_run, &grants.front()) == &grants.front()) return true;
      for (const Grant& grant : grants) {
        if (records.size() < most &&
            (!whole_ || !is_left_out_[index.position_of(prefix.family(), grant)]))
          records.push_back({cover, grant.max_length, std::bit_cast<Asn>(grant.asn)});
      }
      return true;
    });
  }
  return records;
}

}  // namespace kestrel
