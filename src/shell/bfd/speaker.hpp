#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <random>
#include <string>
#include <tuple>
#include <vector>

#include "core/base/address.hpp"
#include "shell/bfd/gauge.hpp"
#include "shell/bfd/session.hpp"

namespace kestrel::bfd {

inline constexpr std::uint16_t single_hop_port = 3784;  // RFC 5881
inline constexpr std::uint16_t multihop_port = 4784;    // RFC 5883
inline constexpr int full_ttl = 255;
inline constexpr std::uint16_t largest_probe = 1500;  // the Internet carries no larger packets

struct Peer {
  std::string name;
  Address address;
  Address local;                  // of the same family; unspecified lets the kernel choose
  std::optional<Address> source;  // by which it knows us, if `local` is unspecified
  unsigned interface = 0;         // for an address that other links may have too
  std::uint16_t port = 0;         // theirs, if not a standard one; they then send from it too
  std::uint16_t own_port = 0;     // ours, likewise
  bool is_local_fixed = false;    // so another peer may differ only in `local`
  bool adjacent = false;  // a first guess: we follow the kind of session that the neighbor runs
  bool ttl_security = false;
  Timing timing;
  // Nobody asked for it. It is silent unless its BGP session is up, and yields its ports to others.
  bool is_optional = false;
  bool may_be_quick = false;  // see Session::allow_quick()
  bool always_rests = false;  // if it is optional, and has the usual times
  // The neighbor would end BGP if we stopped, so it keeps its own packets beside another daemon.
  bool must_stay = false;
  // How long its packets go unanswered while BGP is not up, so that BGP comes up first if it can.
  Seconds head_start_of_bgp{};
  // Ours, if a later process must be able to name the session. Its highest bit is set.
  std::optional<std::uint32_t> lasting_discriminator;
  bool is_gauged = false;
  std::uint16_t large_probe = 0;  // the size of such an IP packet, or 0 for none

  void carry(auto& archive) {
    archive("name", name);
    archive("address", address);
    archive("local", local);
    archive("source", source);
    archive("interface", interface);
    archive("port", port);
    archive("own port", own_port);
    archive("local fixed", is_local_fixed);
    archive("adjacent", adjacent);
    archive("ttl security", ttl_security);
    archive("timing", timing);
    archive("optional", is_optional);
    archive("must stay", must_stay);
    archive("head start", head_start_of_bgp);
  }
  bool operator==(const Peer&) const = default;
};

// Two peers with the same one cannot be told apart.
inline auto remote_end(const Peer& peer) {
  return std::tuple{peer.address, peer.interface, peer.port,
                    peer.is_local_fixed ? std::optional{peer.local} : std::nullopt};
}

// The outside of a received packet.
struct Envelope {
  Endpoint source;
  unsigned interface = 0;  // on which it arrived
  bool single_hop = false;
  int ttl = 0;
  std::optional<Address> destination{};
  std::uint16_t port = 0;   // ours
  std::uint32_t drops = 0;  // by our socket, before it
};

enum class Failure : std::uint8_t { none, silence, declared_down };

struct Change {
  std::string_view name;  // valid during the report
  State state = State::down;
  Failure failure = Failure::none;
  Instant when;
  Heartbeat heartbeat = Heartbeat::absent;
  Instant silent_since = never;
  BfdTimes times{};
  bool is_first_packet = false;          // of the neighbor's, since BGP ended
  std::optional<LinkReading> reading{};  // if it is set, nothing else is but the name

  // Whether it must end a BGP session that began at `since`.
  [[nodiscard]] bool ends_session(Instant since) const;
};

// All of a router's sessions: matches packets to them and says what to send. No sockets, no clock.
class Speaker {
 public:
  using Send = std::function<void(const Peer&, std::uint16_t port, const Packet&)>;
  using Report = std::function<void(const Change&)>;

  Speaker(std::uint32_t seed, Send send, Report report)
      : random_{seed}, send_{std::move(send)}, report_{std::move(report)} {}

  // A session whose remote end stays the same carries on, with its new settings.
  void configure(const std::vector<Peer>& peers, Instant now);
  // For when the BGP session has ended: an outage that began before must not end the next one.
  void restart(std::string_view name, Instant now);
  // For when it has come up.
  void hail(std::string_view name);
  // In place of restart(), while the neighbor restarts gracefully. A session that is up goes on, to
  // tell if the neighbor dies. A new one gives BGP its head start.
  void watch(std::string_view name);
  void report_all();
  // While set, the sessions that nobody asked for run slowly.
  void set_resting(bool is_resting) { is_resting_ = is_resting; }
  // Only while set do sessions run quickly.
  void set_time_to_spare(bool has_some) { has_time_to_spare_ = has_some; }
  // When no other daemon was last seen on the ports that optional peers yield.
  void set_ports_ours_at(Instant when) { ports_ours_at_ = when; }
  [[nodiscard]] bool is_any_up() const;
  [[nodiscard]] bool is_any_coming_up() const;
  // Of those in force, which lag behind the settings until the neighbor has answered.
  [[nodiscard]] Duration shortest_interval() const;
  void receive(const Envelope& envelope, Bytes bytes, Instant arrival);
  // Judges silences, sends what is due, and returns when to call again. Every session whose
  // sending window is open goes along, so one wake-up serves them all.
  Instant advance(Instant now);

  struct Entry {
    Peer peer;
    Session session{0, {}};
    bool single_hop = false;
    Instant forget_at = never;  // set once it is no longer configured
    bool is_hailed = false;
    Instant first_heard = never;  // since BGP last ended
    Heartbeat reported = Heartbeat::absent;
    Instant reported_silence = never;
    BfdTimes reported_times{};
    std::uint16_t port_while_up = 0;  // one that works, from before a reload
    Gauge gauge{};

    [[nodiscard]] std::uint16_t destination_port() const {
      if (port_while_up != 0) return port_while_up;
      if (peer.port != 0) return peer.port;
      return single_hop ? single_hop_port : multihop_port;
    }
    [[nodiscard]] bool is_running() const { return is_hailed || !peer.is_optional; }
    void carry(auto& archive) {
      archive("peer", peer);
      archive("session", session);
      archive("single hop", single_hop);
      archive("forget at", forget_at);
      archive("hailed", is_hailed);
      archive("first heard", first_heard);
      archive("port while up", port_while_up);
    }
  };

  // These three are for an upgrade. configure() must follow the last.
  void excuse_silence(Instant now, Duration length);
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  void take_over(std::vector<Entry> entries, Instant now, bool may_have_missed_packets);

 private:
  Entry* find(const Envelope& envelope, const Packet& packet);
  [[nodiscard]] Instant next_transmission() const;
  void index_entries();
  std::uint32_t discriminator_for(const Peer& peer);
  void transmit(Entry& entry, Instant now);
  Instant run_gauges(Instant now);
  void report_change(Entry& entry, State before, Instant now);
  void note_first_packet(Entry& entry, Instant arrival);
  static Change last_report(const Entry& entry);

  std::minstd_rand random_;
  Send send_;
  Report report_;
  std::vector<Entry> entries_;
  boost::unordered_flat_map<std::uint32_t, std::size_t> by_discriminator_;
  Instant ports_ours_at_ = never;
  double jitter_ = 0;
  Instant next_advance_ = never;
  bool is_resting_ = false;
  bool has_time_to_spare_ = false;
  Gauge::Turns turns_;
};

}  // namespace kestrel::bfd
