// FlowSpec's rules. The input is read as an NLRI field of each family, as the words of `filter`,
// and as extended communities.

#include <ranges>

#include "core/flowspec/messages.hpp"
#include "core/flowspec/packet_tests.hpp"
#include "core/flowspec/words.hpp"
#include "core/wire/attribute_encoder.hpp"
#include "core/wire/message.hpp"
#include "core/wire/update_decoder.hpp"
#include "fuzz/fuzzing.hpp"

namespace kestrel::fuzz {
namespace {

void check(const flow::Match& match) {
  require(!to_string(match).empty(), "it can be shown");
  Buffer message;
  flow::encode_withdrawal(match, message);
  UpdateDecoder decoder;
  const auto update = decoder.decode(message.bytes().subspan(header_size), {});
  require(update.has_value(), "what we send is an UPDATE");
  const auto listing = flow::read_listing((*update)->other_unreach, false, {true, true});
  require(listing.matches == std::vector{match}, "what we send reads back");
  const auto cases = flow::cases_of(match, {});
  if (!cases) return;
  for (const flow::Test& test : *cases | std::views::join) {
    require(!test.values.empty() && test.values.spans().back().last <= test.field.mask,
            "a test's values fit its field");
  }
}

void try_listing(Family family, Bytes nlri) {
  Buffer value;
  value.u16(afi_of(family));
  value.u8(flowspec_safi);
  value.append(nlri);
  auto listing = flow::read_listing(value.bytes(), false, {true, true});
  std::vector<flow::Match>& matches = listing.matches;
  matches.resize(std::min(matches.size(), 32UZ));
  std::ranges::for_each(matches, check);
  std::ranges::sort(matches, std::less{});
  for (auto one = matches.begin(); one != matches.end(); ++one) {
    for (const flow::Match& later : std::span{one, matches.end()})
      require(!(later < *one) && (*one < later) != (*one == later), "the order is total");
  }
}

}  // namespace

void try_input(Bytes input) {
  for (const Family family : all_families) try_listing(family, input);

  std::vector<std::string_view> words;
  for (const auto word : std::views::split(as_text(input), ' '))
    words.emplace_back(word.begin(), word.end());
  if (const auto match = flow::parse_match(words)) check(*match);

  Buffer opaque;
  encode({attribute_flag::optional_transitive, AttributeType::extended_communities,
          input.first(input.size() / 8 * 8)},
         opaque);
  encode({attribute_flag::optional_transitive, AttributeType{25}, input}, opaque);
  const Attributes attributes{.opaque = {opaque.bytes().begin(), opaque.bytes().end()}};
  require(!to_string(flow::action_in(attributes)).empty(), "an action can be shown");
}

}  // namespace kestrel::fuzz
