#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/add_path.hpp"
#include "core/base/address.hpp"
#include "core/base/attributes.hpp"
#include "core/base/time.hpp"
#include "core/config/key_chain.hpp"
#include "core/config/origination.hpp"
#include "core/config/server.hpp"
#include "core/policy/control_communities.hpp"
#include "core/policy/filter.hpp"
#include "core/policy/patterns.hpp"

// A router's effective settings: groups resolved, defaults filled in, named files read.

namespace kestrel {

inline constexpr std::uint16_t bgp_port = 179;
inline constexpr std::uint16_t standard_bfd_port = 3784;
inline constexpr std::size_t max_neighbors = 16'384;
inline constexpr std::size_t max_list_entries = 16'000'000;  // originated, or in one prefix list

// By default we only help a neighbor that restarts, and only within promise 2.
enum class GracefulRestart : std::uint8_t { off, by_default, on };

// What a session was opened with. A change to it resets the session, but for a rollover of keys.
struct SessionConfig {
  Address address;
  std::uint16_t port = bgp_port;
  std::optional<Address> local_address;
  std::string interface;  // needed for a link-local address
  Asn asn{};              // zero if its OPEN may name any of `asn_spans`
  std::vector<NumberRange> asn_spans;
  std::optional<Asn> local_as;  // what we are to this neighbor, if not the router's AS
  // The neighbor's BGP identifier. Checked if given; tells apart neighbors that share an address.
  std::optional<RouterId> id;
  Relationship relationship = Relationship::internal;
  Seconds hold_time{9};
  std::optional<Seconds> send_hold_time;  // RFC 9687; else it follows from the hold time
  PerFamily<bool> families{true, true};
  std::string password;          // TCP MD5; never shown or logged
  KeyChain keys;                 // TCP-AO, in its place
  bool ttl_security = false;     // RFC 5082
  bool negotiates_meds = false;  // offer the capability that says who reflects; docs/paths.md
  bool route_groups = true;      // offer catalogs; docs/catalogs.md
  std::optional<std::uint16_t> tcp_mss;
  GracefulRestart graceful_restart = GracefulRestart::by_default;
  AddPath add_path = AddPath::off;
  bool flowspec = false;  // for the same families

  // The largest in either direction, or 0 for whatever the link takes. TCP cannot slow below one
  // segment, so any beyond a jumbo frame's can jam a narrow tunnel.
  [[nodiscard]] int segment_size() const {
    return tcp_mss.value_or(address.is_loopback() ? 0 : 9176);
  }
  [[nodiscard]] bool is_signed() const { return !password.empty() || !keys.empty(); }
  [[nodiscard]] bool learns_asn() const { return asn == Asn{}; }
  [[nodiscard]] bool admits(Asn theirs) const {
    const auto has_it = [&](NumberRange span) { return span.contains(std::to_underlying(theirs)); };
    return learns_asn() ? std::ranges::any_of(asn_spans, has_it) : theirs == asn;
  }
  bool operator==(const SessionConfig&) const = default;
};

// Only where it was asked for does BFD end a session.
enum class BfdUse : std::uint8_t { off, by_default, on };

// Two default intervals and the probes make half a second (journal/suspect-links.md).
constexpr Milliseconds usual_bfd_interval(BfdUse use) {
  return Milliseconds{use == BfdUse::on ? 300 : 170};
}

// The entries in each prefix list and list file, under a name that survives a reload.
using PrefixListSizes = std::map<std::string, std::size_t>;

struct NeighborConfig {
  // Unique; used in logs and by kestrelctl. The `name` key, or else the address, or else
  // address:port where several neighbors share an address.
  std::string name;
  std::string description;
  SessionConfig session;
  // In a Config, this entry then stands for every neighbor that calls from the range.
  std::optional<Prefix> range;
  std::uint16_t most_in_range = 256;
  bool is_unnumbered = false;  // named by its interface; its address is unspecified until found
  bool is_hold_time_default = false;  // no key sets it
  bool enabled = true;
  bool passive = false;
  BfdUse bfd = BfdUse::by_default;
  std::uint16_t bfd_port = 0;                // the neighbor's, if not the standard one
  std::optional<Milliseconds> bfd_interval;  // if not the usual one
  std::uint8_t bfd_multiplier = 3;
  bool avoid_poor_link = true;
  std::optional<std::uint32_t> max_prefixes;
  PerFamily<std::optional<std::uint32_t>> max_prefixes_of;
  // A customer's, if nothing else says what it may send. See docs/configuration.md.
  std::optional<std::uint64_t> max_origins;
  bool stays_down_over_limit = false;
  std::optional<Seconds> max_prefixes_restart;
  std::uint32_t max_filters = 1000;
  bool reflector_client = false;
  bool send_backup = false;  // our best eBGP route, while an iBGP one is installed
  DefaultRoute default_route = DefaultRoute::no;
  std::optional<bool> accept_default_route;
  PerFamily<bool> implies_default_route{true, true};  // by its relationship or its lists
  bool blackhole = false;  // a customer may ask us to discard; we ask others in turn
  bool remove_private_as = false;
  bool shared_as = false;          // it also gets paths that have its AS
  bool replace_as = false;         // it does, with ours in that place
  std::vector<Address> next_hops;  // that are its own, besides its address
  bool has_internet_baseline = false;
  std::shared_ptr<const Filter> import_filter;  // null accepts everything
  std::shared_ptr<const Filter> export_filter;
  PrefixListSizes own_list_sizes;  // of its allow_prefixes_file and allow_origins_file

  [[nodiscard]] PerFamily<bool> may_send_default_route() const {
    if (!accept_default_route) return implies_default_route;
    return {*accept_default_route, *accept_default_route};
  }
  [[nodiscard]] bool may_ask_to_discard() const {
    return blackhole && (session.relationship == Relationship::customer ||
                         session.relationship == Relationship::route_server_client);
  }
  bool operator==(const NeighborConfig&) const = default;
};

// Sorted. Copies share them, so a reload pays only for the groups that it changes.
class SharedPrefixes {
 public:
  using value_type = Prefix;
  using const_iterator = const Prefix*;

  SharedPrefixes() = default;
  SharedPrefixes(std::initializer_list<Prefix> prefixes) : SharedPrefixes{std::vector(prefixes)} {}
  explicit SharedPrefixes(std::vector<Prefix> prefixes) : size_{prefixes.size()} {
    const auto owner = std::make_shared<const std::vector<Prefix>>(std::move(prefixes));
    first_ = {owner, owner->data()};
  }

  [[nodiscard]] const Prefix* begin() const { return first_.get(); }
  [[nodiscard]] const Prefix* end() const { return begin() + size_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  bool operator==(const SharedPrefixes& other) const { return std::ranges::equal(*this, other); }

 private:
  std::shared_ptr<const Prefix> first_;
  std::size_t size_ = 0;
};

// Our own prefixes that carry the same communities. No prefix is in two groups.
struct OriginatedGroup {
  std::vector<Community> communities;
  std::vector<LargeCommunity> large_communities;  // sorted, without duplicates
  SharedPrefixes prefixes;

  [[nodiscard]] Attributes attributes() const {
    return {.communities = communities, .large_communities = large_communities};
  }
  bool operator==(const OriginatedGroup&) const = default;
};

struct FibConfig {
  static constexpr unsigned widest_multipath = 64;

  std::uint32_t table = 254;
  std::uint8_t protocol = 179;               // FRR takes 186 to 198 for its own
  std::uint32_t metric = 35;                 // FRR's is 20, and BIRD's 32
  unsigned multipath = 1;                    // the most routes that share a prefix's traffic
  bool weighs_by_bandwidth = false;          // their shares
  PerFamily<std::optional<Address>> source;  // of the host's own packets
  std::shared_ptr<const Filter> install;     // null takes every route
  std::optional<bool>
      discard_unused;  // space of our own prefixes. If absent, the host's routes decide
  std::size_t smallest_branch = 1000;  // routes that are worth a latch. Only tests change it

  // Linux gives connected IPv6 subnets 256, and no neighbor's route may displace them.
  [[nodiscard]] std::uint32_t metric_for(Family family) const {
    return family == Family::ipv4 ? metric : metric + 256;
  }

  // Whether both put routes in the same place. Only the rest can change while the daemon runs.
  [[nodiscard]] bool is_placed_like(const FibConfig& other) const {
    return table == other.table && protocol == other.protocol && metric == other.metric;
  }

  bool operator==(const FibConfig&) const = default;
};

struct BmpConfig {
  std::vector<Endpoint> collectors;
  bool after_policy = false;

  bool operator==(const BmpConfig&) const = default;
};

struct MrtConfig {
  std::filesystem::path folder;
  Seconds rotate{900};

  bool operator==(const MrtConfig&) const = default;
};

struct OriginatedLines;

// See router/med_rule.hpp.
enum class MedRule : std::uint8_t { behind_reflectors, standard, always };
class RpkiFile;

struct Config {
  Asn asn{};
  RouterId id{};
  std::vector<Asn> other_asns;         // also ours, every local_as among them; sorted
  std::optional<RouterId> cluster_id;  // for reflection; the identifier if absent
  MedRule med = MedRule::behind_reflectors;
  bool restarts_gracefully = false;  // [router] or some neighbor says so
  std::vector<Endpoint> listen;
  std::filesystem::path control = "/run/kestrel/kestrel.sock";
  std::filesystem::path read_only_control;         // empty for none
  std::uint16_t bfd_port = 0;                      // ours, if not the standard one
  std::vector<OriginatedGroup> originated;         // sorted by communities, then large communities
  std::optional<std::size_t> originate_file_size;  // in entries
  std::shared_ptr<const OriginatedLines> originated_lines;  // spares the next reading work
  std::vector<Origination> originations;
  std::vector<NeighborConfig> neighbors;
  std::optional<FibConfig> fib;
  bool installs_filters = false;               // FlowSpec's, in nftables
  bool blackholes = false;                     // some neighbor has `blackhole`
  std::shared_ptr<const ServerPolicy> server;  // set if some neighbor is a route-server client
  std::vector<Server> rpki_caches;
  std::shared_ptr<RpkiFile> rpki_file;
  std::optional<Endpoint> metrics_listen;
  BmpConfig bmp;
  std::optional<MrtConfig> mrt;  // the log of UPDATEs
  std::size_t history_bytes = 128 << 10;
  PrefixListSizes prefix_list_sizes;  // but for those that only a route server's clients have
  std::vector<std::string> warnings;  // of what is valid, but likely a mistake

  // It compares pointers. have_same_settings() looks behind them.
  bool operator==(const Config&) const = default;
  [[nodiscard]] bool has_rpki() const { return !rpki_caches.empty() || rpki_file; }
};

}  // namespace kestrel
