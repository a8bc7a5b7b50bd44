#include <fmt/format.h>
#include <fmt/os.h>

#include "routers/router.hpp"

namespace kestrel::bench {
namespace {

void write_list(fmt::ostream& out, const std::string& name, const std::vector<Key>& keys) {
  out.print("define {} = [\n", name);
  for (const Key& key : keys) out.print("{}{}\n", to_string(key), &key == &keys.back() ? "" : ",");
  out.print("];\n");
}

void write_filter(fmt::ostream& out, const Setup& setup) {
  out.print("roa4 table roas;\nprotocol rpki {{ roa4 {{ table roas; }}; remote {} port {}; }}\n",
            cache_host.text(Family::ipv4), rtr_port);
  write_list(out, "allowed", setup.allowed);
  out.print(R"(filter inbound {{
  if net.len > {} || net ~ [{}+] then reject;
  if bgp_path.len > {} || bgp_path ~ [0, 23456, 64496..131071, 4200000000..4294967295] then reject;
  if net !~ allowed || roa_check(roas, net, bgp_path.last) = ROA_INVALID then reject;
  accept;
}}
)",
            longest_baseline_prefix, fmt::join(bogon_prefixes, "+, "), longest_baseline_path);
}

void write_client_filters(fmt::ostream& out, const Setup& setup) {
  for (std::size_t index = 0; index < setup.peers.size(); ++index) {
    write_list(out, fmt::format("list{}", setup.peers[index].asn), setup.client_lists[index]);
  }
  out.print(R"(function steer(int peer) {{
  if (0, peer) ~ bgp_community || ({0}, 0, peer) ~ bgp_large_community then return false;
  if (0, {0}) ~ bgp_community || ({0}, 0, 0) ~ bgp_large_community then {{
    if ({0}, peer) !~ bgp_community && ({0}, 1, peer) !~ bgp_large_community then return false;
  }}
  if bgp_large_community ~ [({0}, *, *)] then {{
    if ({0}, 101, peer) ~ bgp_large_community then {1}
    if ({0}, 102, peer) ~ bgp_large_community then {{ {1} {1} }}
    if ({0}, 103, peer) ~ bgp_large_community then {{ {1} {1} {1} }}
    bgp_large_community.delete([({0}, *, *)]);
  }}
  if bgp_community ~ [(0, *), ({0}, *)] then bgp_community.delete([(0, *), ({0}, *)]);
  return true;
}}
)",
            router_asn, "bgp_path.prepend(bgp_path.first);");
}

std::string channel_rules(const Setup& setup, const Peer& peer) {
  if (setup.filters_clients()) {
    return fmt::format(
        "secondary; import table; import where net ~ list{0}; export where steer({0});", peer.asn);
  }
  if (peer.client) return "secondary; import all; export all;";
  // A reload is applied to the stored offers, as in the other makes, and needs no refresh.
  if (peer.feeds && setup.filtered()) return "import filter inbound; import table; export none;";
  if (peer.feeds) return "import all; export none;";
  if (peer.tag == 0) return "import all; export all; next hop self;";
  return fmt::format("import all; export filter {{ bgp_community.add(({}, {})); accept; }};",
                     router_asn, peer.tag);
}

void write_bird_neighbor(fmt::ostream& out, const Setup& setup, const Peer& peer) {
  out.print("protocol bgp {{\n  local {} as {}; neighbor {} as {};\n",
            router_host.text(setup.transport()), router_asn, peer.host.text(setup.transport()),
            peer.asn);
  out.print("  direct; passive; connect delay time 1; error wait time 1, 2;\n");
  if (peer.client) out.print("  rs client;\n");
  if (setup.filtered()) out.print("  enforce first as;\n");
  for (const Family family : all_families) {
    if (!setup.families[family]) continue;
    out.print("  {} {{ {} }};\n", to_string(family), channel_rules(setup, peer));
  }
  out.print("}}\n");
}

class Bird : public Router {
 public:
  Bird(const std::filesystem::path& program, bool threaded)
      : Router{program}, threaded_{threaded} {}

  void write_config(const Setup& setup) const override {
    auto out = fmt::output_file("bird.conf");
    out.print("router id {};\nlog stderr {{ warning, error, fatal }};\nprotocol device {{}}\n",
              router_host.text(Family::ipv4));
    if (threaded_) out.print("threads {};\n", std::min(setup.cores, 8U));
    if (setup.filtered()) write_filter(out, setup);
    if (setup.serves_routes()) out.print("ipv4 table master4 sorted;\n");
    if (setup.filters_clients()) write_client_filters(out, setup);
    if (!setup.originated.empty()) {
      out.print("protocol static {{\n");
      out.print("ipv4 {{ import filter {{ bgp_origin = ORIGIN_IGP; accept; }}; }};\n");
      for (const Key key : setup.originated) out.print("route {} blackhole;\n", to_string(key));
      out.print("}}\n");
    }
    for (const Peer& peer : setup.peers) write_bird_neighbor(out, setup, peer);
  }

  [[nodiscard]] Command start(const Setup& /*setup*/) const override {
    return {program(), "-f", "-c", "bird.conf", "-s", "control"};
  }

  [[nodiscard]] Command show(std::optional<Key> key) const override {
    return {beside("birdc"),
            "-s",
            "control",
            "show",
            "route",
            key ? to_string(*key) : "primary",
            "all"};
  }

 private:
  bool threaded_;
};

}  // namespace

std::unique_ptr<Router> make_bird2(const std::filesystem::path& program) {
  return std::make_unique<Bird>(program, false);
}

std::unique_ptr<Router> make_bird3(const std::filesystem::path& program) {
  return std::make_unique<Bird>(program, true);
}

}  // namespace kestrel::bench
