// Whatever a rule can add as an extended community, the same text matches, and removes again.

#include "fuzz/fuzzing.hpp"
#include "shell/config_file/error.hpp"
#include "shell/config_file/syntax.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) try {
  constexpr Asn peer{70'000};
  const std::string_view text = as_text(input);
  std::vector<ExtendedPattern> patterns;
  config::parse_extended_pattern(text, patterns);
  const auto community = config::parse_extended_community(text, Asn{64500}).value(peer);
  if (!community) return;
  for (ExtendedPattern& pattern : patterns) {
    for (NumberRange* field : {&pattern.global, &pattern.local}) {
      if (*field == peer_field) *field = {std::to_underlying(peer), std::to_underlying(peer)};
    }
  }
  Attributes route;
  set_extended_communities(route.opaque, std::array{*community});
  require(std::ranges::any_of(patterns, [&](const auto& one) { return one.is_on(route); }),
          "the text matches what it adds");
  erase_extended_communities(route.opaque, [&](ExtendedCommunity one) { return one == community; });
  require(route.opaque.empty(), "no empty attribute stays");
} catch (const config::Error&) {
  return;  // it is refused
}

}  // namespace kestrel::fuzz
