// A configuration is refused with the file's name, or a router can start from it.

#include "fuzz/fuzzing.hpp"
#include "shell/config_file/load.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) {
  const std::string_view text = as_text(input);
  // Keep it from reading this machine's files.
  if (text.contains("\"/") || text.contains("'/")) return;
  auto config = parse_config(text, "/nonexistent/fuzzed.toml");
  if (!config) {
    require(config.error().contains("/nonexistent"), "the error names a file");
    return;
  }
  sim::ScriptedRouter stage{*std::move(config)};
  for (std::size_t neighbor = 0; neighbor < stage.router.neighbors().size(); ++neighbor) {
    const SessionConfig& settings = stage.settings(neighbor);
    stage.announce(stage.establish(neighbor), Prefix{Address::ipv4(0xc6336400), 24},
                   {.path = {settings.asn, Asn{5}},
                    .next_hop = Address::ipv4(0x0a000009),
                    .communities = {Community{0x00010002}}});
  }
}

}  // namespace kestrel::fuzz
