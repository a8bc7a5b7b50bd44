#include "core/wire/path_sets.hpp"

#include <gtest/gtest.h>

#include "core/wire/attribute_encoder.hpp"
#include "core/wire/update_decoder.hpp"

namespace kestrel {
namespace {

// An UPDATE's body from a two-byte speaker, whose path is `count` sets of one AS each.
Buffer update_with_sets(std::size_t count) {
  Buffer path;
  encode_path_elements(std::vector(count, PathElement{{Asn{7}}, true}), false, path);
  Buffer attributes;
  constexpr std::array<std::uint8_t, 4> zeros{};
  encode({attribute_flag::transitive, AttributeType::origin, Bytes{zeros}.first(1)}, attributes);
  encode({attribute_flag::transitive, AttributeType::as_path, path.bytes()}, attributes);
  encode({attribute_flag::transitive, AttributeType::next_hop, zeros}, attributes);
  Buffer body;
  body.u16(0);
  body.u16(attributes.size());
  body.append(attributes.bytes());
  body.u8(0);  // the default route
  return body;
}

TEST(PathSets, AreKeptForAsLongAsTheirFourByteFormFitsAnAttribute) {
  constexpr std::size_t most = 0xffff / 6;
  UpdateDecoder decoder;
  const Update* kept = decoder.decode(update_with_sets(most).bytes(), {false}).value();
  EXPECT_EQ(kept->path_fault, PathFault::as_set);
  EXPECT_EQ(path_with_sets(kept->attributes).size(), most);

  const Update* dropped = decoder.decode(update_with_sets(most + 1).bytes(), {false}).value();
  EXPECT_TRUE(dropped->treat_as_withdraw);
  EXPECT_TRUE(dropped->attributes.opaque.empty());
}

}  // namespace
}  // namespace kestrel
