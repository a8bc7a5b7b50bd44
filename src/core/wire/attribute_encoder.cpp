#include "core/wire/attribute_encoder.hpp"

#include <algorithm>

#include "core/wire/as_path.hpp"
#include "core/wire/open.hpp"
#include "core/wire/path_sets.hpp"

namespace kestrel {
namespace {

using enum AttributeType;

// A value past 65,535 bytes gets a wrong length, but then fits no message and is never sent.
std::uint8_t* write_header(std::uint8_t flags, AttributeType type, std::size_t length,
                           std::uint8_t* out) {
  using namespace attribute_flag;
  const bool is_long = length > 0xff;
  *out++ = (flags & (optional_transitive | partial)) | (is_long ? long_length : 0);
  *out++ = std::to_underlying(type);
  if (is_long) *out++ = static_cast<std::uint8_t>(length >> 8);
  *out++ = static_cast<std::uint8_t>(length);
  return out;
}

std::uint8_t* write(const RawAttribute& attribute, std::uint8_t* out) {
  return put(attribute.value,
             write_header(attribute.flags, attribute.type, attribute.value.size(), out));
}

// The path, even one with sets among the opaque attributes, may be written twice.
std::size_t most_bytes(const Attributes& attributes) {
  constexpr std::size_t in_headers_and_numbers = 128;
  return in_headers_and_numbers + 8 * attributes.path.size() + 2 * attributes.opaque.size() +
         4 * (attributes.communities.size() + attributes.cluster_list.size()) +
         12 * attributes.large_communities.size();
}

// Most routes are plain: they have no opaque attributes, and go to a neighbor with four-byte ASNs.
template <bool is_plain>
class AttributeEncoder {
 public:
  AttributeEncoder(const Attributes& attributes, bool four_byte_as)
      : attributes_{attributes},
        four_byte_as_{is_plain || four_byte_as},
        opaque_{attributes.opaque} {}

  std::size_t write_all(bool with_next_hop, Buffer& out) {
    at_ = out.prepare(most_bytes(attributes_));
    begin(origin, 1);
    *at_++ = std::to_underlying(attributes_.origin);
    write_as_path();
    std::size_t next_hop_offset = 0;
    if (with_next_hop) {
      begin(next_hop, 4);
      next_hop_offset = at_ - out.data();
      at_ = put(attributes_.next_hop.bytes().first<4>(), at_);
    }
    write_number(med, attributes_.med);
    write_number(local_pref, attributes_.local_pref);
    write_numbers(communities, attributes_.communities);
    write_number(originator_id, attributes_.originator);
    write_numbers(cluster_list, attributes_.cluster_list);
    if (!four_byte_as_) write_as4_attributes();
    write_large_communities();
    write_number(only_to_customer, attributes_.only_to_customer);
    while (has_opaque()) write_next_opaque();
    out.commit(at_ - (out.data() + out.size()));
    return next_hop_offset;
  }

 private:
  void u32(std::uint32_t number) {
    store_big_u32(at_, number);
    at_ += 4;
  }

  [[nodiscard]] bool has_opaque() const { return !is_plain && !opaque_.empty(); }
  [[nodiscard]] AttributeType next_opaque_type() const { return AttributeType{opaque_.rest()[1]}; }

  void write_opaque_before(AttributeType type) {
    while (has_opaque() && next_opaque_type() < type) write_next_opaque();
  }

  [[gnu::noinline]] void write_next_opaque() {
    const RawAttribute attribute = read_attribute(opaque_);
    if (attribute.type != aggregator || four_byte_as_) {
      at_ = write(attribute, at_);
      return;
    }
    const Asn asn{load_big_u32(attribute.value.data())};
    at_ = write_header(attribute.flags, aggregator, 6, at_);
    store_big_u16(at_, two_byte_form(asn));
    at_ = put(attribute.value.last(4), at_ + 2);
    if (needs_four_bytes(asn)) as4_aggregator_ = attribute.value;
  }

  void begin(AttributeType type, std::size_t length) {
    write_opaque_before(type);
    const AttributeRule& rule = rule_for(type);
    const bool is_partial = (attributes_.partial & rule.partial_bit) != 0;
    at_ = write_header(rule.flags | (is_partial ? attribute_flag::partial : 0), type, length, at_);
  }

  void write_as_path() {
    write_opaque_before(as_path);
    if (has_opaque() && next_opaque_type() == as_path) {
      path_with_sets_ = read_attribute(opaque_).value;
    }
    write_path(as_path, four_byte_as_);
  }

  void write_path(AttributeType type, bool four_bytes) {
    if (!is_plain && !path_with_sets_.empty()) {
      write_path_with_sets(type, four_bytes);
      return;
    }
    begin(type, encoded_as_path_size(attributes_.path.size(), four_bytes));
    at_ = encode_as_path(attributes_.path, four_bytes, at_);
  }

  [[gnu::noinline]] void write_path_with_sets(AttributeType type, bool four_bytes) {
    Buffer value;
    encode_path_elements(decode_path_elements(path_with_sets_, true), four_bytes, value);
    begin(type, value.size());
    at_ = put(value.bytes(), at_);
  }

  template <typename Number>
  void write_number(AttributeType type, const std::optional<Number>& number) {
    if (!number) return;
    begin(type, 4);
    u32(static_cast<std::uint32_t>(*number));
  }

  template <typename Number>
  void write_numbers(AttributeType type, const std::vector<Number>& numbers) {
    if (numbers.empty()) return;
    begin(type, 4 * numbers.size());
    for (const Number number : numbers) u32(std::to_underlying(number));
  }

  void write_large_communities() {
    if (attributes_.large_communities.empty()) return;
    begin(large_communities, 12 * attributes_.large_communities.size());
    for (const LargeCommunity& community : attributes_.large_communities) {
      u32(community.global);
      u32(community.first);
      u32(community.second);
    }
  }

  // RFC 6793 §4.2.2.
  void write_as4_attributes() {
    if (std::ranges::any_of(attributes_.path, needs_four_bytes)) write_path(as4_path, true);
    write_opaque_before(as4_aggregator);
    if (as4_aggregator_.empty()) return;
    begin(as4_aggregator, as4_aggregator_.size());
    at_ = put(as4_aggregator_, at_);
  }

  const Attributes& attributes_;
  bool four_byte_as_;
  Reader opaque_;
  Bytes path_with_sets_;  // of a rejected route, for a monitor
  Bytes as4_aggregator_;
  std::uint8_t* at_ = nullptr;
};

}  // namespace

void encode(const RawAttribute& attribute, Buffer& out) {
  std::uint8_t* start = out.prepare(4 + attribute.value.size());
  out.commit(write(attribute, start) - start);
}

void encode_mp_next_hop(const Attributes& attributes, Buffer& out) {
  out.u8(attributes.link_local_next_hop ? 32 : 16);
  out.append(attributes.next_hop.mapped_to_ipv6().bytes());
  if (attributes.link_local_next_hop) out.append(attributes.link_local_next_hop->bytes());
}

// Flattened, so that each header's flags and type are constants.
[[gnu::flatten]] std::size_t encode_attributes(const Attributes& attributes, bool four_byte_as,
                                               bool with_next_hop, Buffer& out) {
  if (four_byte_as && attributes.opaque.empty()) [[likely]] {
    return AttributeEncoder<true>{attributes, true}.write_all(with_next_hop, out);
  }
  return AttributeEncoder<false>{attributes, four_byte_as}.write_all(with_next_hop, out);
}

}  // namespace kestrel
