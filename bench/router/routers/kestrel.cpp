#include <fmt/os.h>

#include "routers/router.hpp"

namespace kestrel::bench {
namespace {

void write_prefixes(const std::string& name, const std::vector<Key>& keys) {
  auto out = fmt::output_file(name);
  for (const Key key : keys) out.print("{}\n", to_string(key));
}

void write_neighbor(fmt::ostream& out, const Setup& setup, const Peer& peer) {
  out.print("[[neighbor]]\naddress = '{}'\nasn = {}\npassive = true\n",
            peer.host.text(setup.transport()), peer.asn);
}

void write_clients(fmt::ostream& out, const Setup& setup) {
  for (std::size_t index = 0; index < setup.peers.size(); ++index) {
    write_neighbor(out, setup, setup.peers[index]);
    out.print("relationship = 'route-server-client'\n");
    if (!setup.filters_clients()) continue;
    const std::string list = fmt::format("list{}.txt", index);
    write_prefixes(list, setup.client_lists[index]);
    out.print("allow_prefixes_file = '{}'\n", list);
  }
}

class Kestrel : public Router {
 public:
  using Router::Router;

  void write_config(const Setup& setup) const override {
    write_prefixes("originated.txt", setup.originated);
    write_prefixes("allowed.txt", setup.allowed);
    auto out = fmt::output_file("kestrel.toml");
    out.print("[router]\nasn = {}\nid = '{}'\ncontrol = 'control'\n", router_asn,
              router_host.text(Family::ipv4));
    if (!setup.originated.empty()) out.print("originate_file = 'originated.txt'\n");
    if (setup.filtered()) {
      out.print("[rpki]\ncaches = ['{}:{}']\n", cache_host.text(Family::ipv4), rtr_port);
      out.print("[[policy.valid]]\nif.rpki = 'invalid'\nthen = 'reject'\n");
    }
    if (setup.serves_routes()) {
      write_clients(out, setup);
      return;
    }
    for (const Peer& peer : setup.peers) {
      write_neighbor(out, setup, peer);
      if (!peer.internal())
        out.print("relationship = '{}'\n", peer.feeds ? "provider" : "customer");
      if (peer.feeds && setup.filtered()) {
        out.print(
            "internet_baseline = true\nallow_prefixes_file = 'allowed.txt'\nimport = ['valid']\n");
      }
      if (peer.tag != 0) {
        out.print("[[neighbor.export]]\nadd_communities = ['{}:{}']\n", router_asn, peer.tag);
      }
    }
  }

  [[nodiscard]] Command start(const Setup& /*setup*/) const override {
    return {program(), "--config", "kestrel.toml"};
  }

  [[nodiscard]] Command show(std::optional<Key> key) const override {
    if (!key) return {beside("kestrelctl"), "--socket", "control", "show", "routes"};
    return {beside("kestrelctl"), "--socket", "control", "show", "route", to_string(*key)};
  }
};

}  // namespace

std::unique_ptr<Router> make_kestrel(const std::filesystem::path& program) {
  return std::make_unique<Kestrel>(program);
}

}  // namespace kestrel::bench
