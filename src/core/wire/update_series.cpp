#include "core/wire/update_series.hpp"

#include "core/wire/attribute_types.hpp"
#include "core/wire/message.hpp"

namespace kestrel {
namespace {

using enum AttributeType;

constexpr std::size_t mp_next_hop_length_at = 3;

std::uint8_t meaningful_flags(const RawAttribute& attribute) {
  return attribute.flags & (attribute_flag::optional_transitive | attribute_flag::partial);
}

// They are short, and of one size throughout a series, so this beats a call of memcmp.
bool takes(Reader& reader, const Buffer& expected) {
  const Bytes wanted = expected.bytes();
  const Bytes found = reader.take(wanted.size());
  if (found.size() != wanted.size()) return false;
  const auto differing = [&](std::size_t at) {
    return boost::endian::load_little_u64(&found[at]) ^ boost::endian::load_little_u64(&wanted[at]);
  };
  std::uint64_t difference = 0;
  if (wanted.size() < sizeof(difference)) {
    for (std::size_t at = 0; at < wanted.size(); ++at) difference |= found[at] ^ wanted[at];
    return difference == 0;
  }
  const std::size_t last = wanted.size() - sizeof(difference);
  for (std::size_t at = 0; at < last; at += sizeof(difference)) difference |= differing(at);
  return (difference | differing(last)) == 0;
}

}  // namespace

void UpdateSeries::begin(Bytes body, Family family, bool communities_may_vary) {
  is_open_ = false;
  family_ = family;
  for (Buffer* part : {&mp_reach_lead_, &before_communities_, &after_communities_}) part->clear();
  Reader reader{body};
  if (reader.u16() != 0) return;
  const Bytes block = reader.take(reader.u16());
  communities_flags_.reset();
  for (Reader attributes{block}; !attributes.empty();) {
    const Bytes from_here = attributes.rest();
    const RawAttribute attribute = read_attribute(attributes);
    if (attribute.type == mp_reach && from_here.size() == block.size() && reader.empty()) {
      const std::size_t next_hop_size = attribute.value[mp_next_hop_length_at];
      mp_reach_lead_.append(attribute.value.first(mp_next_hop_length_at + 2 + next_hop_size));
    } else if (attribute.type == mp_reach || attribute.type == mp_unreach) {
      return;
    } else if (attribute.type == communities && communities_may_vary && !communities_flags_) {
      communities_flags_ = meaningful_flags(attribute);
    } else {
      (communities_flags_ ? after_communities_ : before_communities_)
          .append(from_here.first(from_here.size() - attributes.rest().size()));
    }
  }
  is_open_ = true;
}

[[gnu::flatten]] UpdateSeries::Member UpdateSeries::match(Bytes input) const {
  const Bytes body = whole_update(input);
  Reader reader{body};
  if (reader.u16() != 0) return {};
  Reader attributes{reader.take(reader.u16())};
  Nlri nlri{family_, reader.rest()};
  if (!mp_reach_lead_.empty()) {
    const RawAttribute reach = read_attribute(attributes);
    Reader value{reach.value};
    if (!nlri.bytes.empty() || reach.type != mp_reach ||
        meaningful_flags(reach) != attribute_flag::optional || !takes(value, mp_reach_lead_)) {
      return {};
    }
    nlri.bytes = value.rest();
  }
  if (!takes(attributes, before_communities_)) return {};
  RawAttribute listed;
  if (communities_flags_) {
    listed = read_attribute(attributes);
    if (listed.type != communities || meaningful_flags(listed) != communities_flags_ ||
        listed.value.empty() || !can_be_label(listed.value) ||
        !takes(attributes, after_communities_)) {
      return {};
    }
  }
  const NlriSurvey found = survey(nlri);
  if (!attributes.empty() || nlri.bytes.empty() || !found.is_well_formed ||
      found.has_default_route) {
    return {};
  }
  return {header_size + body.size(), nlri.bytes, found.prefix_count, listed.value};
}

}  // namespace kestrel
