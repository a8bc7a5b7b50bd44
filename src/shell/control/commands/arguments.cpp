#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

Prefix prefix_in(std::string_view word) {
  const auto prefix = Prefix::parse(word);
  if (!prefix) throw CommandError{"{} is not a prefix: {}", quote(word), prefix.error()};
  return *prefix;
}

Subject::Subject(Request& request) {
  const std::string_view word = request.take("PREFIX or ADDRESS");
  request.expect_end();
  const auto address = Address::parse(word);
  is_address = address.has_value();
  prefix = address ? Prefix::host(*address) : prefix_in(word);
}

Neighbor& neighbor_in(const Router& router, std::string_view word) {
  if (Neighbor* named = router.find_neighbor(word)) return *named;
  const auto address = Address::parse(word);
  const auto endpoint = Endpoint::parse(word);
  std::vector<std::string_view> names;
  for (const auto& neighbor : router.neighbors()) {
    const SessionConfig& session = neighbor->config().session;
    if (address == session.address || endpoint == Endpoint{session.address, session.port} ||
        word == to_string(session.address) + "%" + session.interface) {
      names.push_back(neighbor->config().name);
    }
  }
  if (names.empty()) throw CommandError{"no neighbor is configured as {}", quote(word)};
  if (names.size() > 1) {
    throw CommandError{"several neighbors are at {}; choose one of {}", word,
                       fmt::join(names, ", ")};
  }
  return *router.find_neighbor(names[0]);
}

Neighbor& NeighborRef::operator*() const {
  Neighbor* neighbor = router_.neighbor_at(slot_);
  if (neighbor == nullptr || neighbor->config().name != name_) {
    throw CommandError{"a reload has removed or renamed neighbor {}", name_};
  }
  return *neighbor;
}

}  // namespace kestrel::control
