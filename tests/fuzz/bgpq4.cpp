#include "shell/config_file/bgpq4.hpp"

#include "fuzz/fuzzing.hpp"
#include "shell/config_file/error.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) try {
  config::parse_bgpq4(as_text(input), [](const PrefixRange& range) {
    require(range.prefix.length() <= range.shortest && range.shortest <= range.longest &&
                range.longest <= address_bits(range.prefix.family()),
            "the range's lengths are in order");
  });
} catch (const config::Error& error) {
  require(*error.what() != '\0', "the error says why");
}

}  // namespace kestrel::fuzz
