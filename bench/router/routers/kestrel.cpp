#include <fmt/os.h>

#include <algorithm>
#include <ranges>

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

void write_internal_neighbor(fmt::ostream& out, Host own, Host other) {
  out.print("[[neighbor]]\naddress = '{}'\nlocal_address = '{}'\nasn = {}\n",
            other.text(Family::ipv4), own.text(Family::ipv4), router_asn);
}

bool dials_an_inner_router(const Peer& peer) { return peer.router != router_host; }

void write_inner_router(const Setup& setup, const Peer& customer) {
  const std::string address = customer.router.text(Family::ipv4);
  auto out = fmt::output_file(address + ".toml");
  out.print("[router]\nasn = {0}\nid = '{1}'\ncontrol = '{1}'\nlisten = ['{1}:{2}']\n", router_asn,
            address, bgp_port);
  write_internal_neighbor(out, customer.router, router_host);
  write_neighbor(out, setup, customer);
  out.print("relationship = 'customer'\n");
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
    if (std::ranges::any_of(setup.peers, dials_an_inner_router)) {
      out.print("listen = ['{}:{}']\n", router_host.text(Family::ipv4), bgp_port);
    }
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
      if (dials_an_inner_router(peer)) {
        write_internal_neighbor(out, router_host, peer.router);
        write_inner_router(setup, peer);
        continue;
      }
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

  [[nodiscard]] Command start(const Setup& setup) const override {
    std::string inner;
    for (const Peer& peer : setup.peers | std::views::filter(dials_an_inner_router)) {
      inner += fmt::format(R"("$0" --config {}.toml & )", peer.router.text(Family::ipv4));
    }
    if (inner.empty()) return {program(), "--config", "kestrel.toml"};
    return {"sh", "-c", inner + R"(exec "$0" --config kestrel.toml)", program()};
  }

  [[nodiscard]] bool runs_inner_routers() const override { return true; }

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
