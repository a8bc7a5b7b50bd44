// The input is read as an originate_file and as a prefix list.

#include <sys/mman.h>
#include <unistd.h>

#include "core/base/file_descriptor.hpp"
#include "fuzz/fuzzing.hpp"
#include "shell/config_file/load.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) {
  const FileDescriptor file{memfd_create("prefixes", 0)};
  require(write(file.get(), input.data(), input.size()) == std::ssize(input), "it was written");
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  for (const std::string_view key : {"originate_file", "[prefix_list.fuzzed]\nfile"}) {
    const auto config = parse_config(
        fmt::format("[router]\nasn = 1\nid = '10.0.0.1'\n{} = '{}'\n", key, path), "fuzzed.toml");
    if (!config) {
      // Such a conflict may span `originate` and the file, so it names the key and the prefix.
      const bool is_conflict =
          config.error().contains("originate_file") && config.error().contains("is listed twice");
      require(config.error().contains(path) || is_conflict, "the error names the prefix file");
      continue;
    }
    for (const OriginatedGroup& group : config->originated) {
      for (const Prefix& prefix : group.prefixes) {
        require(Prefix::parse(to_string(prefix)) == prefix, "a prefix reads back as itself");
      }
    }
  }
}

}  // namespace kestrel::fuzz
