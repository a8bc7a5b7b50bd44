#include "shell/config_file/rpki_json.hpp"

#include <sstream>

#include "fuzz/fuzzing.hpp"
#include "shell/config_file/error.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) try {
  std::istringstream text{std::string{as_text(input)}};
  for (const auto& [roa, expiry] : config::parse_rpki_json(text).roas) {
    require(roa.prefix.length() <= roa.max_length &&
                roa.max_length <= address_bits(roa.prefix.family()),
            "the record's lengths are in order");
  }
} catch (const config::Error& error) {
  const std::string_view why = error.what();
  require(!why.empty() && std::ranges::all_of(why, [](char byte) { return byte >= ' '; }),
          "the error says why, in one line of text");
}

}  // namespace kestrel::fuzz
