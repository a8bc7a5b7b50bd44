#include "shell/config_file/password.hpp"

#include <fmt/core.h>

#include "shell/config_file/text_file.hpp"
#include "shell/config_file/whereabouts.hpp"

namespace kestrel::config {
namespace {

constexpr std::size_t longest_password = 80;  // Linux's TCP_MD5SIG_MAXKEYLEN and TCP_AO_MAXKEYLEN

}  // namespace

std::string read_secret_file(const Value& value) {
  const std::filesystem::path path = value.path();
  std::string key = value.blaming([&] { return TextFile{path}.read_all(1 << 20); });
  // What an editor does not show is no part of the key.
  key.erase(key.find_last_not_of(" \t\r\n") + 1);
  key.erase(0, key.find_first_not_of("\r\n"));
  if (key.contains('\n') || key.contains('\r'))
    value.fail(fmt::format("{} has more than one line", path.string()));
  if (key.empty() || key.size() > longest_password) {
    value.fail(
        fmt::format("the key in {} must be 1 to {} bytes long", path.string(), longest_password));
  }
  return key;
}

// Any of the three that is a neighbor's own replaces any of its group's.
void read_signing(const Section& neighbor, const Named<KeyChain>& chains, SessionConfig& session) {
  constexpr auto ways = std::to_array<std::string_view>({"password", "password_file", "keys"});
  const toml::table& own = *neighbor.value().node().as_table();
  const bool has_own = std::ranges::any_of(ways, [&](auto way) { return own.contains(way); });
  std::string_view chosen;
  for (const std::string_view way : ways) {
    const auto value = neighbor.find(way);
    if (!value || own.contains(way) != has_own) continue;
    if (!chosen.empty()) value->fail(fmt::format("cannot be given together with \"{}\"", chosen));
    chosen = way;
  }
  if (chosen.empty()) return;
  const Value value = neighbor.require(chosen);
  if (chosen == "keys") {
    session.keys = chains.at(value);
  } else {
    session.password =
        chosen == "password" ? read_text(value, longest_password) : read_secret_file(value);
  }
}

}  // namespace kestrel::config
