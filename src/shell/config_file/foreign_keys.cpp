#include "shell/config_file/foreign_keys.hpp"

#include <array>

#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

struct ForeignKey {
  std::string_view names;
  std::string_view advice;
};

// clang-format off
constexpr auto foreign_keys = std::to_array<ForeignKey>({
    {"long_lived_graceful_restart llgr", R"(Kestrel has only "graceful_restart")"},
    {"graceful_shutdown gshut", "run `kestrelctl drain NEIGHBOR`; Kestrel always heeds the community"},
    {"add_extended_communities remove_extended_communities set_extended_communities", R"("add_communities" and "remove_communities" also take extended communities)"},
    {"set_communities set_community", R"(use "remove_communities" and "add_communities" together)"},
    {"allowas_in allow_local_as allow_own_as", R"(Kestrel never takes a path with its own AS; see "shared_as" and "replace_as" for the sending side)"},
    {"as_override", R"(Kestrel calls it "replace_as")"},
    {"add_path add_paths addpath_tx_all_paths", R"(a [[neighbor]] has "add_path", which is "receive", "send" or "both")"},
    {"best_external advertise_best_external advertise_external", R"(Kestrel calls it "send_backup")"},
    {"multipath maximum_paths merge_paths ecmp", R"(set "multipath" in [fib])"},
    {"confederation confederation_member", "Kestrel has no confederations"},
    {"dampening damping route_flap_damping", "Kestrel has no flap damping"},
    {"aggregate aggregate_address", R"(Kestrel calls it [[originate]], with "while_learned" and "hide_specifics")"},
    {"vrf", R"(run one daemon in each VRF, by `ip vrf exec`, and give [fib] the VRF's "table")"},
    {"secret key_string", R"(a TCP-AO key's secret goes in a file, which "secret_file" names)"},
    {"key_chain keychain tcp_ao authentication", R"(a [[neighbor]] has "keys" for TCP-AO, or "password" for TCP MD5)"},
    {"rs_client route_server_client", R"(write relationship = "route-server-client")"},
    {"multihop ebgp_multihop", "not needed: a neighbor may be any number of hops away"},
    {"next_hop_self", "not needed: Kestrel is the next hop of all routes but reflected ones"},
    {"soft_reconfiguration soft_reconfiguration_inbound import_table keep_filtered", "not needed: Kestrel always keeps the routes as received"},
    {"send_community", "not needed: communities are always sent"},
    {"activate", R"(not needed: "families" has both unless you narrow it)"},
    {"extended_next_hop", "not needed: it is offered on every session over IPv6"},
    {"keepalive keepalive_time keepalive_interval timers", R"(keepalives go at a third of "hold_time")"},
    {"descr", R"(Kestrel calls it "description")"},
    {"listen_range neighbor_range dynamic_neighbors", R"(give a [[neighbor]] a "range" in place of its "address")"},
    {"as remote_as peer_as", R"(Kestrel calls it "asn")"},
    {"local_as", R"(our number is the "asn" in [router]; a [[neighbor]] may have another as its "local_as")"},
    {"router_id", R"(Kestrel calls it "id")"},
    {"update_source source_address", R"(Kestrel calls it "local_address")"},
    {"shutdown disable disabled admin_down", "write enabled = false"},
    {"role local_role", R"(the role follows from "relationship")"},
    {"peer_group template", R"(Kestrel calls it "group")"},
    {"maximum_prefix receive_limit import_limit prefix_limit", R"(Kestrel calls it "max_prefixes")"},
    {"rr_client route_reflector_client", R"(Kestrel calls it "reflector_client")"},
    {"default_originate", R"(Kestrel calls it "default_route")"},
    {"network networks redistribute static", R"(list the prefixes under "originate" in [router], or redistribute with "from" in [[originate]])"},
    {"route_map filter", R"(write rules, and name them in a neighbor's "import" or "export")"},
    {"weight local_pref local_preference", R"(use "set_preference" in an import rule)"},
});
// clang-format on

}  // namespace

std::optional<std::string_view> advice_on_foreign_key(std::string_view key) {
  for (auto [names, advice] : foreign_keys) {
    while (!names.empty()) {
      if (is_same_word(take_word(names), key)) return advice;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::config
