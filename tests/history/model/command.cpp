#include "model/command.hpp"

#include <nlohmann/json.hpp>

namespace history {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Command, prefix, withdraws, communities, lease_seconds)

std::vector<std::string> Command::words(const Prefixes& prefixes) const {
  if (withdraws) return {"withdraw", prefixes.text(prefix)};
  std::vector<std::string> all{"announce", prefixes.text(prefix)};
  all.insert(all.end(), communities.begin(), communities.end());
  if (lease_seconds != 0) all.insert(all.end(), {"--lease", std::to_string(lease_seconds)});
  return all;
}

Bytes payload_of(const Command& command) {
  const std::string text = nlohmann::json(command).dump();
  return {text.begin(), text.end()};
}

Command read_command(const Event& event) {
  return nlohmann::json::parse(event.text()).get<Command>();
}

}  // namespace history
