#include "core/wire/update_decoder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/wire/as_path.hpp"
#include "core/wire/attribute_encoder.hpp"
#include "core/wire/message.hpp"
#include "core/wire/open.hpp"
#include "core/wire/path_ids.hpp"
#include "core/wire/path_sets.hpp"

namespace kestrel {
namespace {

using enum AttributeType;

[[gnu::noinline]] std::unexpected<Notification> reset(ErrorCode code, std::string detail,
                                                      Bytes data = {}) {
  return std::unexpected(Notification{code, std::move(detail), {data.begin(), data.end()}});
}

bool is_list_of(Bytes value, std::size_t item_size) {
  return !value.empty() && value.size() % item_size == 0;
}

template <typename Number>
bool read_number(Bytes value, std::optional<Number>& number) {
  if (value.size() != 4) return false;
  number = Number{load_big_u32(value.data())};
  return true;
}

template <typename Number>
bool read_numbers(Bytes value, std::vector<Number>& numbers) {
  if (!is_list_of(value, 4)) return false;
  append_numbers(value, numbers);
  return true;
}

[[gnu::noinline]] bool read_large_communities(Bytes value, std::vector<LargeCommunity>& found) {
  if (!is_list_of(value, 12)) return false;
  for (Reader reader{value}; !reader.empty();) {
    found.push_back({reader.u32(), reader.u32(), reader.u32()});
  }
  if (found.size() == 1) return true;
  std::ranges::sort(found);
  found.erase(std::ranges::unique(found).begin(), found.end());  // RFC 8092 §3
  return true;
}

bool has_right_flags(const RawAttribute& attribute) {
  return (attribute.flags & attribute_flag::optional_transitive) == rule_for(attribute.type).flags;
}

template <typename Element>
void overlay_tail(const std::vector<Element>& tail, std::vector<Element>& path) {
  if (tail.size() <= path.size()) std::ranges::copy_backward(tail, path.end());
}

constexpr std::size_t longest_empty_mp_unreach = 7;  // with an extended length

}  // namespace

// Flattened, but for what is rare: the calls cost as much as the work.
[[gnu::flatten]] std::expected<Update*, Notification> UpdateDecoder::decode(Bytes body,
                                                                            UpdateDialect dialect) {
  start(dialect);
  Reader reader{body};
  const Bytes withdrawn = reader.take(reader.u16());
  const Bytes attributes = reader.take(reader.u16());
  if (!reader.ok()) {
    return reset(ErrorCode::malformed_attribute_list, "the lengths overrun the message");
  }
  if (!take_withdrawn(0, {Family::ipv4, withdrawn}) ||
      !take_announced(0, {Family::ipv4, reader.rest()})) {
    return reset(ErrorCode::invalid_network_field, "a prefix is too long or cut short");
  }
  if (auto read = read_attributes(attributes); !read) return std::unexpected(read.error());
  // RFC 4724 §2: an empty MP_UNREACH_NLRI is the marker only if the message has nothing else.
  if (update_.end_of_rib &&
      (attributes.size() > longest_empty_mp_unreach || body.size() != 4 + attributes.size()))
    update_.end_of_rib.reset();

  if (update_.announced[0].nlri.bytes.empty() && !has_mp_prefixes_) {
    // RFC 7606 §5.2: prefixes may be hidden in what could not be parsed.
    if (update_.treat_as_withdraw) return reset(ErrorCode::malformed_attribute_list, update_.fault);
    if (body.size() == 4) update_.end_of_rib = Family::ipv4;
    return &update_;
  }
  if (!seen(origin)) require(origin);
  if (!seen(as_path)) require(as_path);
  if (!seen(next_hop) && !update_.announced[0].nlri.bytes.empty()) require(next_hop);
  if (!dialect.four_byte_as) merge_as4_attributes();
  if (update_.path_fault != PathFault::none && !update_.treat_as_withdraw) keep_path_sets();
  if (!opaque_.empty()) pack_opaque_attributes();
  return &update_;
}

void UpdateDecoder::start(UpdateDialect dialect) {
  dialect_ = dialect;
  update_.withdrawn = {};
  update_.other_reach = update_.other_unreach = {};
  for (Announcement& announcement : update_.announced) {
    announcement.nlri = {};
    announcement.link_local_next_hop.reset();
  }
  update_.attributes.clear();
  update_.path_fault = PathFault::none;
  update_.fault.clear();
  update_.treat_as_withdraw = false;
  update_.end_of_rib.reset();
  seen_.reset();
  opaque_.clear();
  has_aggregator_ = false;
  has_mp_prefixes_ = false;
  as4_path_ = {};
  as4_aggregator_ = {};
}

// Both return false if the prefixes are malformed.
inline bool UpdateDecoder::take_withdrawn(std::size_t field, Nlri nlri) {
  if (dialect_.path_ids[nlri.family]) [[unlikely]] {
    if (!split_path_ids(nlri.bytes, withdrawn_[field], update_.withdrawn_ids[field])) return false;
    nlri.bytes = withdrawn_[field].bytes();
  }
  update_.withdrawn[field] = nlri;
  return is_well_formed(nlri);
}

inline bool UpdateDecoder::take_announced(std::size_t field, Nlri nlri) {
  if (dialect_.path_ids[nlri.family]) [[unlikely]] {
    if (!split_path_ids(nlri.bytes, announced_[field], update_.announced_ids[field])) return false;
    nlri.bytes = announced_[field].bytes();
  }
  const NlriSurvey found = survey(nlri);
  update_.announced[field].nlri = nlri;
  update_.announced[field].has_default_route = found.has_default_route;
  return found.is_well_formed;
}

UpdateDecoder::Outcome UpdateDecoder::read_attributes(Bytes block) {
  for (Reader reader{block};;) {
    read_while_usual<origin, as_path, next_hop, med, local_pref, communities, large_communities,
                     only_to_customer>(reader);
    if (reader.empty()) break;
    const Bytes from_here = reader.rest();
    const RawAttribute attribute = read_attribute(reader);
    const bool holds_prefixes = attribute.type == mp_reach || attribute.type == mp_unreach;
    if (!reader.ok()) {
      if (holds_prefixes) {
        return reset(ErrorCode::optional_attribute_error, "a multiprotocol attribute is cut short");
      }
      note_fault("the last attribute overruns the attribute block", true);  // RFC 7606 §4
      break;
    }
    if (seen(attribute.type)) {  // RFC 7606 §3g
      if (!holds_prefixes) continue;
      return reset(ErrorCode::malformed_attribute_list, "a multiprotocol attribute appears twice");
    }
    seen_[std::to_underlying(attribute.type)] = true;
    const Bytes whole = from_here.first(from_here.size() - reader.rest().size());
    if (auto read = read_checked(attribute, whole); !read) return read;
  }
  return {};
}

UpdateDecoder::Outcome UpdateDecoder::read_checked(const RawAttribute& attribute, Bytes whole) {
  const AttributeRule& rule = rule_for(attribute.type);
  if (rule.name.empty()) return read_unknown(attribute, whole);
  if (is_ignored(attribute.type)) return {};
  if (!has_right_flags(attribute) || !read_value(attribute)) return remedy(attribute, whole);
  if ((attribute.flags & attribute_flag::partial) != 0)
    update_.attributes.partial |= rule.partial_bit;
  return {};
}

// Nearly all attributes are sound, and come in the order of their types. With the type a constant,
// little is left of the checks. What is not taken here takes the general way.
template <AttributeType... types>
void UpdateDecoder::read_while_usual(Reader& reader) {
  const auto read_if_next = [&](AttributeType type) {
    Reader rest = reader;
    const Bytes head = rest.take(3);
    if (head.empty() || AttributeType{head[1]} != type || head[0] != rule_for(type).flags) return;
    const Bytes value = rest.take(head[2]);
    if (!rest.ok() || seen(type) || is_ignored(type) || !read_value({head[0], type, value})) return;
    seen_[std::to_underlying(type)] = true;
    reader = rest;
  };
  (read_if_next(types), ...);
}

bool UpdateDecoder::is_ignored(AttributeType type) const {
  return (rule_for(type).internal_only && !dialect_.internal) ||
         ((type == as4_path || type == as4_aggregator) && dialect_.four_byte_as) ||
         (type == next_hop && update_.announced[0].nlri.bytes.empty());
}

// RFC 4271 §5.
[[gnu::noinline]] UpdateDecoder::Outcome UpdateDecoder::read_unknown(const RawAttribute& attribute,
                                                                     Bytes whole) {
  using namespace attribute_flag;
  if ((attribute.flags & optional) == 0) {
    return reset(ErrorCode::unrecognized_well_known_attribute,
                 fmt::format("type {}", std::to_underlying(attribute.type)), whole);
  }
  // RFC 7947 §2.2, and RFC 4271 §4.3: only a transitive attribute can be partial.
  if ((attribute.flags & transitive) == 0) {
    if (dialect_.is_transparent) opaque_.push_back({optional, attribute.type, attribute.value});
  } else if (dialect_.is_transparent) {
    opaque_.push_back(attribute);
  } else {
    opaque_.push_back({optional_transitive | partial, attribute.type, attribute.value});
  }
  return {};
}

[[gnu::noinline]] UpdateDecoder::Outcome UpdateDecoder::remedy(const RawAttribute& attribute,
                                                               Bytes whole) {
  const AttributeRule& rule = rule_for(attribute.type);
  const bool flags_match = has_right_flags(attribute);
  std::string fault =
      fmt::format("{} {}", rule.name, flags_match ? "is malformed" : "has bad flags");
  if (rule.remedy == Remedy::reset_session) {
    return reset(ErrorCode::optional_attribute_error, std::move(fault), whole);
  }
  note_fault(std::move(fault), !flags_match || rule.remedy == Remedy::withdraw_routes);
  return {};
}

// False if the value is malformed.
bool UpdateDecoder::read_value(const RawAttribute& attribute) {
  Attributes& attributes = update_.attributes;
  const Bytes value = attribute.value;
  switch (attribute.type) {
    case origin:
      if (value.size() != 1 || Origin{value[0]} > Origin::incomplete) return false;
      attributes.origin = Origin{value[0]};
      return true;
    case as_path: {
      const auto oddities = decode_as_path(value, dialect_.four_byte_as, attributes.path);
      if (!oddities || oddities->has_confederation) return false;  // RFC 5065 §5
      if (oddities->has_set) update_.path_fault = PathFault::as_set;
      if (oddities->has_zero) update_.path_fault = PathFault::as_zero;
      as_path_ = value;
      return true;
    }
    case next_hop:
      if (value.size() != 4) return false;
      update_.announced[0].next_hop = Address{Family::ipv4, value.first<4>()};
      return true;
    case med:
      return read_number(value, attributes.med);
    case local_pref:
      return read_number(value, attributes.local_pref);
    case atomic_aggregate:
      if (value.empty()) opaque_.push_back({attribute_flag::transitive, attribute.type, value});
      return value.empty();
    case aggregator:
      return read_aggregator(attribute);
    case communities:
      return read_numbers(value, attributes.communities);
    case originator_id:
      return read_number(value, attributes.originator);
    case cluster_list:
      return read_numbers(value, attributes.cluster_list);
    case mp_reach:
      return read_mp_reach(value);
    case mp_unreach:
      return read_mp_unreach(value);
    case extended_communities:
      opaque_.push_back(attribute);
      return is_list_of(value, 8);
    case as4_path:
      as4_path_ = value;
      return true;
    case as4_aggregator:
      if (value.size() != 8 || load_big_u32(value.data()) == 0) return false;
      as4_aggregator_ = value;
      return true;
    case large_communities:
      return read_large_communities(value, attributes.large_communities);
    case only_to_customer:
      return read_number(value, attributes.only_to_customer);
  }
  return false;
}

[[gnu::noinline]] bool UpdateDecoder::read_aggregator(const RawAttribute& attribute) {
  Reader reader{attribute.value};
  const std::uint32_t asn = dialect_.four_byte_as ? reader.u32() : reader.u16();
  const std::uint32_t address = reader.u32();
  if (!reader.ok() || !reader.empty() || asn == 0) return false;
  store_big_u32(aggregator_.data(), asn);
  store_big_u32(&aggregator_[4], address);
  has_aggregator_ = true;
  opaque_.push_back({attribute.flags, attribute.type, aggregator_});
  return true;
}

[[gnu::noinline]] bool UpdateDecoder::read_mp_reach(Bytes value) {
  Reader reader{value};
  const std::uint16_t afi = reader.u16();
  const std::optional<Family> family = family_of(afi, reader.u8());
  const Bytes hops = reader.take(reader.u8());
  reader.u8();  // reserved
  if (!reader.ok()) return false;
  has_mp_prefixes_ = !reader.empty();
  if (!family) update_.other_reach = value;
  if (!family) return true;

  Announcement& announcement = update_.announced[1];
  const bool may_be_ipv6 = *family == Family::ipv6 || dialect_.extended_next_hop;
  if (*family == Family::ipv4 && hops.size() == 4) {
    announcement.next_hop = Address{Family::ipv4, hops};
  } else if (may_be_ipv6 && (hops.size() == 16 || hops.size() == 32)) {
    announcement.next_hop = Address{Family::ipv6, hops};
    if (hops.size() == 32) announcement.link_local_next_hop = Address{Family::ipv6, hops.last(16)};
  } else {
    return false;
  }
  return take_announced(1, {*family, reader.rest()});
}

[[gnu::noinline]] bool UpdateDecoder::read_mp_unreach(Bytes value) {
  Reader reader{value};
  const std::uint16_t afi = reader.u16();
  const std::optional<Family> family = family_of(afi, reader.u8());
  if (!reader.ok()) return false;
  if (!family) update_.other_unreach = value;
  if (!family) return true;
  if (reader.empty()) update_.end_of_rib = family;
  return take_withdrawn(1, {*family, reader.rest()});
}

[[gnu::noinline]] void UpdateDecoder::require(AttributeType type) {
  note_fault(fmt::format("{} is missing", rule_for(type).name), true);
}

// RFC 6793 §4.2.3. Afterwards `as4_path_` is empty unless it counts.
[[gnu::noinline]] void UpdateDecoder::merge_as4_attributes() {
  const Bytes offered = std::exchange(as4_path_, {});
  if (has_aggregator_ && !as4_aggregator_.empty()) {
    if (Asn{load_big_u32(aggregator_.data())} != as_trans) return;
    std::ranges::copy(as4_aggregator_, aggregator_.begin());
  }
  if (update_.path_fault == PathFault::as_zero) return;  // the path must go on showing its fault
  std::vector<Asn> tail;
  const auto oddities = decode_as_path(offered, true, tail);
  if (!oddities || oddities->has_zero) {
    note_fault("AS4_PATH is malformed", false);
    return;
  }
  if (oddities->has_set) update_.path_fault = PathFault::as_set;
  as4_path_ = offered;
  overlay_tail(tail, update_.attributes.path);
}

// The path is read again, since a set counts as one AS when AS4_PATH is merged.
[[gnu::noinline]] void UpdateDecoder::keep_path_sets() {
  const auto has_set = [](const auto& one) {
    return std::ranges::any_of(one, &PathElement::is_set);
  };
  const std::vector<PathElement> plain = decode_path_elements(as_path_, dialect_.four_byte_as);
  const std::vector<PathElement> tail = decode_path_elements(as4_path_, true);
  std::vector<PathElement> path = plain;
  overlay_tail(tail, path);
  // An upgrade judges the route by the path that is kept, so that must show the fault.
  if (update_.path_fault == PathFault::as_set && !has_set(path)) {
    if (has_set(plain) || has_set(tail)) {
      path = has_set(plain) ? plain : tail;
    } else {
      update_.path_fault = PathFault::none;  // RFC 6793 §6 discards a confederation's segments
    }
  }
  path_with_sets_.clear();
  encode_path_elements(path, true, path_with_sets_);
  update_.attributes.path.clear();
  decode_as_path(path_with_sets_.bytes(), true, update_.attributes.path);
  if (!has_set(path)) return;
  if (path_with_sets_.size() > 0xffff) {
    note_fault("AS_PATH has a set, and is too long to keep", true);
  } else {
    opaque_.push_back({attribute_flag::transitive, as_path, path_with_sets_.bytes()});
  }
}

[[gnu::noinline]] void UpdateDecoder::pack_opaque_attributes() {
  std::ranges::sort(opaque_, {}, &RawAttribute::type);
  scratch_.clear();
  for (const RawAttribute& attribute : opaque_) encode(attribute, scratch_);
  update_.attributes.opaque.assign(scratch_.bytes().begin(), scratch_.bytes().end());
}

// With several faults the harshest wins (RFC 7606 §3h).
[[gnu::noinline]] void UpdateDecoder::note_fault(std::string fault, bool withdraw) {
  if (update_.treat_as_withdraw) return;
  update_.fault = std::move(fault);
  update_.treat_as_withdraw = withdraw;
}

}  // namespace kestrel
