#include "policy/prefix_list.hpp"

#include "policy/fingerprint.hpp"

namespace kestrel {

void PrefixList::Builder::add(const PrefixRange& range) {
  index_.add(range.prefix,
             {static_cast<std::uint8_t>(range.shortest), static_cast<std::uint8_t>(range.longest)});
}

PrefixList::PrefixList(Builder builder) : index_{std::move(builder.index_)} {
  index_.seal();
  Fingerprint hash;
  const auto add = [&](auto key, std::uint8_t length, Lengths lengths) {
    hash.add(key, std::array{length, lengths.shortest, lengths.longest});
  };
  index_.ipv4.for_each(add);
  index_.ipv6.for_each(add);
  fingerprint_ = hash.value();
}

}  // namespace kestrel
