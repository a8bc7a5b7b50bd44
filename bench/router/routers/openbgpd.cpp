#include <fmt/format.h>
#include <fmt/os.h>

#include "routers/router.hpp"

namespace kestrel::bench {
namespace {

void write_set(fmt::ostream& out, const std::string& name, const std::vector<Key>& keys) {
  out.print("prefix-set {} {{\n", name);
  for (const Key key : keys) out.print("{}\n", to_string(key));
  out.print("}}\n");
}

void write_sets(fmt::ostream& out, const Setup& setup) {
  out.print("rtr {} {{\n port {}\n}}\n", cache_host.text(Family::ipv4), rtr_port);
  out.print("prefix-set bogons {{\n{} or-longer\n}}\n", fmt::join(bogon_prefixes, " or-longer\n"));
  write_set(out, "allowed", setup.allowed);
}

void write_neighbors(fmt::ostream& out, const Setup& setup, bool feeds) {
  out.print("group {} {{\n passive\n", feeds ? "feeds" : "receivers");
  for (const Family family : all_families) {
    out.print(" announce {} {}\n", family == Family::ipv4 ? "IPv4" : "IPv6",
              setup.families[family] ? "unicast" : "none");
  }
  for (const Peer& peer : setup.peers) {
    if (peer.feeds != feeds) continue;
    out.print(" neighbor {} {{\n  remote-as {}\n", peer.host.text(setup.transport()), peer.asn);
    if (!peer.receives()) out.print("  export none\n");
    out.print(" }}\n");
  }
  out.print("}}\n");
}

void write_rules(fmt::ostream& out, const Setup& setup) {
  out.print("allow from any{}\nallow to any\nmatch to ibgp set nexthop self\n",
            setup.filtered() ? " prefix-set allowed" : "");
  for (const Peer& peer : setup.peers) {
    if (peer.tag == 0) continue;
    out.print("match to {} set community {}:{}\n", peer.host.text(setup.transport()), router_asn,
              peer.tag);
  }
  if (!setup.filtered()) return;
  out.print(R"(deny from any inet prefixlen > {}
deny from any prefix-set bogons
deny from any max-as-len {}
deny from any AS {{ 23456, 64496 - 131071, 4200000000 - 4294967295 }}
deny from any ovs invalid
)",
            longest_baseline_prefix, longest_baseline_path);
}

// The last rule that fits decides.
void write_client_rules(fmt::ostream& out, const Setup& setup) {
  for (std::size_t index = 0; index < setup.peers.size(); ++index) {
    const Peer& peer = setup.peers[index];
    write_set(out, fmt::format("list{}", peer.asn), setup.client_lists[index]);
    out.print("allow from {} prefix-set list{}\n", peer.host.text(Family::ipv4), peer.asn);
  }
  out.print(R"(allow to any
deny to any community 0:{0}
deny to any large-community {0}:0:0
allow to any community {0}:neighbor-as
allow to any large-community {0}:1:neighbor-as
deny to any community 0:neighbor-as
deny to any large-community {0}:0:neighbor-as
match to any large-community {0}:101:neighbor-as set prepend-neighbor 1
match to any large-community {0}:102:neighbor-as set prepend-neighbor 2
match to any large-community {0}:103:neighbor-as set prepend-neighbor 3
match to any set {{ community delete 0:* community delete {0}:* large-community delete {0}:*:* }}
)",
            router_asn);
}

class OpenBgpd : public Router {
 public:
  using Router::Router;

  void write_config(const Setup& setup) const override {
    auto out = fmt::output_file("bgpd.conf");
    out.print("AS {}\nrouter-id {}\nfib-update no\nholdtime 600\n", router_asn,
              router_host.text(Family::ipv4));
    if (setup.serves_routes()) out.print("transparent-as yes\n");
    if (setup.filters_clients()) out.print("rde evaluate all\n");
    if (setup.filtered()) write_sets(out, setup);
    if (!setup.originated.empty()) {
      write_set(out, "own", setup.originated);
      out.print("network prefix-set own\n");
    }
    write_neighbors(out, setup, true);
    write_neighbors(out, setup, false);
    if (setup.filters_clients()) {
      write_client_rules(out, setup);
    } else {
      write_rules(out, setup);
    }
  }

  [[nodiscard]] Command start(const Setup& /*setup*/) const override {
    return {program(), "-d", "-f", "bgpd.conf"};
  }

  [[nodiscard]] Command show(std::optional<Key> key) const override {
    return {beside("bgpctl"), "show", "rib", key ? to_string(*key) : "best"};
  }

  [[nodiscard]] PathHiding path_hiding() const override { return PathHiding::behind_own_route; }
};

}  // namespace

std::unique_ptr<Router> make_openbgpd(const std::filesystem::path& program) {
  return std::make_unique<OpenBgpd>(program);
}

}  // namespace kestrel::bench
