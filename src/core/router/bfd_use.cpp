#include "core/router/bfd_use.hpp"

#include <map>
#include <string_view>
#include <tuple>

namespace kestrel {
namespace {

auto bfd_end(const NeighborConfig& neighbor) {
  const SessionConfig& session = neighbor.session;
  const std::string_view link =
      session.address.is_link_local() ? session.interface : std::string_view{};
  return std::tuple{session.address, link, neighbor.bfd_port};
}

}  // namespace

std::vector<bool> bfd_users(const std::vector<const NeighborConfig*>& neighbors) {
  std::map<decltype(bfd_end({})), int> counts;
  for (const NeighborConfig* neighbor : neighbors) {
    if (neighbor->bfd != BfdUse::off) ++counts[bfd_end(*neighbor)];
  }
  std::vector<bool> users;
  users.reserve(neighbors.size());
  for (const NeighborConfig* neighbor : neighbors) {
    users.push_back(neighbor->bfd != BfdUse::off && !neighbor->session.address.is_unspecified() &&
                    (neighbor->bfd == BfdUse::on || counts[bfd_end(*neighbor)] == 1));
  }
  return users;
}

bool is_under_bfd(const Neighbor& neighbor) {
  const char* state = neighbor.bfd_state();
  return state != nullptr && std::string_view{state} == "up" && neighbor.is_established();
}

bool depends_on_bfd(const Neighbor& neighbor) {
  return is_under_bfd(neighbor) &&
         !neighbor.session().established()->agreement.theirs.is_from_kestrel();
}

}  // namespace kestrel
