#include "core/wire/update_series.hpp"

#include "core/wire/attribute_types.hpp"

namespace kestrel {
namespace {

using enum AttributeType;

constexpr std::size_t mp_next_hop_length_at = 3;

std::uint8_t meaningful_flags(const RawAttribute& attribute) {
  return attribute.flags & (attribute_flag::optional_transitive | attribute_flag::partial);
}

bool is_same(Bytes bytes, const Buffer& expected) {
  return std::ranges::equal(bytes, expected.bytes());
}

}  // namespace

void UpdateSeries::begin(Bytes body, Family family) {
  is_open_ = false;
  family_ = family;
  for (Buffer* part : {&mp_reach_lead_, &before_communities_, &after_communities_}) part->clear();
  Reader reader{body};
  if (reader.u16() != 0) return;
  const Bytes block = reader.take(reader.u16());
  bool has_communities = false;
  for (Reader attributes{block}; !attributes.empty();) {
    const Bytes from_here = attributes.rest();
    const RawAttribute attribute = read_attribute(attributes);
    if (attribute.type == mp_reach && from_here.size() == block.size() && reader.empty()) {
      const std::size_t next_hop_size = attribute.value[mp_next_hop_length_at];
      mp_reach_lead_.append(attribute.value.first(mp_next_hop_length_at + 2 + next_hop_size));
    } else if (attribute.type == mp_reach || attribute.type == mp_unreach) {
      return;
    } else if (attribute.type == communities && !has_communities) {
      has_communities = true;
      communities_flags_ = meaningful_flags(attribute);
    } else {
      (has_communities ? after_communities_ : before_communities_)
          .append(from_here.first(from_here.size() - attributes.rest().size()));
    }
  }
  is_open_ = has_communities;
}

std::optional<UpdateSeries::Member> UpdateSeries::compare(Bytes body) const {
  Reader reader{body};
  if (reader.u16() != 0) return std::nullopt;
  Reader attributes{reader.take(reader.u16())};
  Nlri nlri{family_, reader.rest()};
  if (!mp_reach_lead_.empty()) {
    const RawAttribute reach = read_attribute(attributes);
    Reader value{reach.value};
    if (!nlri.bytes.empty() || reach.type != mp_reach ||
        meaningful_flags(reach) != attribute_flag::optional ||
        !is_same(value.take(mp_reach_lead_.size()), mp_reach_lead_)) {
      return std::nullopt;
    }
    nlri.bytes = value.rest();
  }
  if (!is_same(attributes.take(before_communities_.size()), before_communities_)) {
    return std::nullopt;
  }
  const RawAttribute listed = read_attribute(attributes);
  const bool is_member = attributes.ok() && listed.type == communities &&
                         meaningful_flags(listed) == communities_flags_ && !listed.value.empty() &&
                         is_same(attributes.rest(), after_communities_) && !nlri.bytes.empty() &&
                         is_well_formed(nlri);
  if (!is_member) return std::nullopt;
  return Member{nlri, listed.value};
}

}  // namespace kestrel
