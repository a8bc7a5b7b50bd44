#pragma once

#include "core/flowspec/rule_table.hpp"
#include "core/router/roster.hpp"

namespace kestrel {

// Joins FlowSpec's table to the sessions. Nothing is queued for a neighbor: it is owed some
// matches, and gets their latest state when its socket has room.
class FlowRouter final : private NeighborObserver {
 public:
  // What one session has sent us, and what it holds from us.
  struct Exchange {
    PerFamily<bool> families;
    PerFamily<bool> heeded;         // those in which it has sent no malformed rule
    std::set<flow::Match> counted;  // towards max_filters
    std::set<flow::Match> waiting;  // for room among those
    // With a digest of their attributes, or 0 if they are to be sent again in any case.
    std::map<flow::Match, std::uint64_t> held;
    std::set<flow::Match> owed;
    flow::Match last_sent;
    bool owes_end_of_rib = true;
    RateLimit complaints{1, Seconds{60}};
  };

  FlowRouter(RouterParts& parts, const Roster& roster);

  static bool is_needed(const Config& config);
  // Call when the neighbors have taken up new settings.
  void reconfigure();

  std::expected<void, Notification> receive(const Neighbor& neighbor, const Update& update,
                                            Instant now);
  void resend(Slot slot, Family family);
  // Both return whether that changes the rule.
  bool originate(const flow::Match& match, Attributes attributes, Instant lease_ends);
  bool withdraw(const flow::Match& match);
  void extend_leases(Duration by);

  // Does a slice of work.
  void run(Instant now);
  [[nodiscard]] Instant next_run(Instant now) const;
  [[nodiscard]] bool is_settled() const;
  // Call before reading the table between two runs.
  void decide();
  [[nodiscard]] const flow::RuleTable& table() const { return table_; }
  [[nodiscard]] const std::map<Slot, Exchange>& exchanges() const { return exchanges_; }
  // Hears of each match whose best rule may have changed.
  void follow(std::function<void(const flow::Match&)> follower) { follower_ = std::move(follower); }

  // For a handover, in which the sessions come first.
  [[nodiscard]] std::map<Slot, Exchange>& exchanges() { return exchanges_; }
  void take_over(const flow::Match& match, std::uint64_t id, flow::RuleOffer offer);
  void finish_validating();

 private:
  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;

  void store(const flow::Match& match, flow::RuleOffer offer);
  void forget(const flow::Match& match, Slot slot, Exchange& exchange);
  std::vector<flow::Match> read(const Neighbor& neighbor, Bytes listing, bool is_reach);
  void apply_limit(Slot slot, Exchange& exchange);
  void expire_leases(Instant now);
  [[nodiscard]] const flow::RuleOffer* best_for(const flow::Match& match, Slot slot) const;
  void owe(const flow::Match& match, Slot slot, Exchange& exchange) const;
  void owe_all(Slot slot, Exchange& exchange) const;
  [[nodiscard]] bool can_send(Slot slot, const Exchange& exchange) const;
  void send(Slot slot, Exchange& exchange, Instant now);
  void write(const flow::Match& match, Slot slot, Exchange& exchange, Buffer& out) const;

  RouterParts& parts_;
  const Roster& roster_;
  flow::RuleTable table_;
  std::map<Slot, Exchange> exchanges_;
  std::set<std::pair<Instant, flow::Match>> leases_;
  std::function<void(const flow::Match&)> follower_;
};

}  // namespace kestrel
