#include <fmt/format.h>
#include <fmt/os.h>

#include "routers/router.hpp"

namespace kestrel::bench {
namespace {

void write_sets(fmt::ostream& out, const Setup& setup) {
  out.print("rtr {} {{\n port {}\n}}\n", cache_host.text(Family::ipv4), rtr_port);
  out.print("prefix-set bogons {{\n{} or-longer\n}}\n", fmt::join(bogon_prefixes, " or-longer\n"));
  out.print("prefix-set allowed {{\n");
  for (const Key key : setup.allowed) out.print("{}\n", to_string(key));
  out.print("}}\n");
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
    if (feeds) out.print("  export none\n");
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

class OpenBgpd : public Router {
 public:
  using Router::Router;

  void write_config(const Setup& setup) const override {
    auto out = fmt::output_file("bgpd.conf");
    out.print("AS {}\nrouter-id {}\nfib-update no\nholdtime 600\n", router_asn,
              router_host.text(Family::ipv4));
    if (setup.filtered()) write_sets(out, setup);
    if (!setup.originated.empty()) {
      out.print("prefix-set own {{\n");
      for (const Key key : setup.originated) out.print("{}\n", to_string(key));
      out.print("}}\nnetwork prefix-set own\n");
    }
    write_neighbors(out, setup, true);
    write_neighbors(out, setup, false);
    write_rules(out, setup);
  }

  [[nodiscard]] Command start(const Setup& /*setup*/) const override {
    return {program(), "-d", "-f", "bgpd.conf"};
  }

  [[nodiscard]] Command show(std::optional<Key> key) const override {
    return {beside("bgpctl"), "show", "rib", key ? to_string(*key) : "best"};
  }
};

}  // namespace

std::unique_ptr<Router> make_openbgpd(const std::filesystem::path& program) {
  return std::make_unique<OpenBgpd>(program);
}

}  // namespace kestrel::bench
