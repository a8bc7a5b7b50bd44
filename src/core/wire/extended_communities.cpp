#include "core/wire/extended_communities.hpp"

#include "core/wire/attribute_encoder.hpp"

namespace kestrel {
namespace {

constexpr std::size_t community_size = 8;
constexpr std::uint8_t non_transitive_type = 0x40;

bool has_non_transitive(const RawAttribute& attribute) {
  if (attribute.type != AttributeType::extended_communities) return false;
  for (std::size_t at = 0; at < attribute.value.size(); at += community_size) {
    if ((attribute.value[at] & non_transitive_type) != 0) return true;
  }
  return false;
}

void encode_transitive(const RawAttribute& attribute, Buffer& out) {
  Buffer kept;
  for (Reader reader{attribute.value}; !reader.empty();) {
    const bool is_transitive = (reader.rest()[0] & non_transitive_type) == 0;
    const Bytes community = reader.take(community_size);
    if (is_transitive) kept.append(community);
  }
  if (!kept.empty()) encode({attribute.flags, attribute.type, kept.bytes()}, out);
}

}  // namespace

void drop_non_transitive_communities(Attributes& attributes) {
  const Bytes all = attributes.opaque;
  for (Reader reader{all}; !reader.empty();) {
    const Bytes before = all.first(all.size() - reader.rest().size());
    const RawAttribute attribute = read_attribute(reader);
    if (!has_non_transitive(attribute)) continue;
    Buffer rewritten;
    rewritten.append(before);
    encode_transitive(attribute, rewritten);
    rewritten.append(reader.rest());
    attributes.opaque.assign(rewritten.bytes().begin(), rewritten.bytes().end());
    return;
  }
}

}  // namespace kestrel
