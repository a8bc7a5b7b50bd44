#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "core/forecast/ranked_routes.hpp"
#include "core/forecast/session_fates.hpp"
#include "core/router/router.hpp"

namespace kestrel {

struct Tally {
  std::size_t gained = 0;
  std::size_t lost = 0;
  std::size_t changed = 0;

  void count(bool before, bool after, bool differs, PrefixMask prefixes) {
    if (before == after && !(before && differs)) return;
    std::size_t& if_presence_differs = after ? gained : lost;
    (before == after ? changed : if_presence_differs) += count_bits(prefixes);
  }
};

// Runs the live offers through a candidate configuration, one choice at a time. It calls the same
// import policy, decision and export policy as the router, and has no state or schedule of theirs.
class Forecast {
 public:
  struct NeighborTally {
    Tally accepted;
    Tally advertised;
  };
  // An installed route that would come from elsewhere. A missing source is a missing route.
  using OnMove =
      std::function<void(const Prefix&, std::optional<Slot> from, std::optional<Slot> to)>;
  // Where an installed route comes from. The AS is zero if its path is empty.
  struct Giver {
    Asn first_as{};
    Slot neighbor = local_slot;
  };
  using OnGivers =
      std::function<void(const Prefix&, std::optional<Giver> before, std::optional<Giver> after)>;
  struct Sample {
    std::span<const Prefix> prefixes;  // by place
    PrefixMask wanted = 0;
    std::optional<UniformChoice> live;      // unless nobody offers them
    std::optional<Offer::Words> own_offer;  // if ours changes; empty for none
  };

  Forecast(const Router& router, std::shared_ptr<const Config> candidate, OnMove on_move,
           std::shared_ptr<const RoaTable> roas = nullptr,  // if not the router's
           LiveRouteMap aggregates = {},                    // that would hide their specifics
           std::string lost = {});                          // a neighbor that would fail

  // It hears of every prefix, whether or not its route would change. A feed's is no route.
  void follow_givers(OnGivers on_givers) { on_givers_ = std::move(on_givers); }
  // Call whenever the router has run since the last sample.
  void follow_sessions();
  // Whether a customer stays depends on all its routes. So while this holds, pass the whole table
  // to count_origins(), and then call end_count_of_origins().
  [[nodiscard]] bool needs_origins() const { return !origins_.empty(); }
  void count_origins(const Sample& sample);
  void end_count_of_origins();
  void add(const Sample& sample);

  [[nodiscard]] std::vector<SessionFate> fates() const;
  // Null if that source would be gone.
  [[nodiscard]] const ImportProfile* import_profile_of(Slot source) const {
    return futures_[source].is_up ? &futures_[source].import : nullptr;
  }
  // What the outcome depends on, but only the reload will show.
  [[nodiscard]] const std::set<std::string>& unknowns() const { return unknowns_; }
  [[nodiscard]] const Tally& routes() const { return routes_; }
  // Prefixes whose installed route stays with its neighbor, while other ECMP members come or go.
  [[nodiscard]] std::size_t shared_differently() const { return shared_differently_; }
  // The kernel's routes, counted only if either configuration has `install` rules.
  [[nodiscard]] const Tally& kernel_routes() const { return kernel_routes_; }
  [[nodiscard]] NeighborTally tally(const SessionFate& fate) const;

 private:
  struct Future {
    bool is_up = false;
    ImportProfile import;
    PerFamily<bool> families;
    bool imports_alike = false;
    bool exports_alike = false;
    bool takes_other_paths = false;
  };
  // What one source would offer.
  struct Intake {
    Slot slot = local_slot;
    bool was_accepted = false;
    std::optional<Route> unchanged;
    std::vector<std::uint32_t> words;  // otherwise; empty for no offer

    [[nodiscard]] Offer offer() const { return unchanged ? unchanged->offer() : Offer{words}; }
    [[nodiscard]] bool exists() const { return unchanged || !words.empty(); }
  };
  // An added neighbor. It is taken to agree to all that we offer.
  struct Newcomer {
    Recipients alone{most_slots / bank_size};  // in a bank where no route comes from
    Tally advertised;
  };

  void add_newcomer(const NeighborConfig& config);
  void copy_resolver();
  Agreement agreement_after_reset(const Neighbor& neighbor, const NeighborConfig& successor);
  [[nodiscard]] ImportProfile import_profile(const SessionFate& fate, Slot source, const Link& link,
                                             const Agreement& agreement) const;
  void add_future(const SessionFate& fate);
  void add_stale_future(const SessionFate& fate);
  void import_offers(const Sample& sample, PrefixMask& alike);
  void guard(const Sample& sample, PrefixMask prefixes, ImportProfile& import) const;
  void import_offer(const Sample& sample, Route live, PrefixMask& alike);
  Intake& add_intake(Slot slot, bool was_accepted);
  const Intake* decide(const Sample& sample);
  const Intake* best_of_offers();
  void count_move(const Sample& sample, PrefixMask prefixes, const Intake* winner);
  void tell_givers(const Sample& sample, PrefixMask prefixes, const Intake* winner);
  void count_sharing(const Choice& live, PrefixMask prefixes, Slot winner);
  void count_kernel_routes(const Sample& sample, PrefixMask prefixes, const Intake* winner);
  void count_exports(const Sample& sample, PrefixMask prefixes, const Intake* winner);
  void count_for_newcomers(const Sample& sample, PrefixMask prefixes);
  [[nodiscard]] bool has_same_second_choices(const Sample& sample) const;
  void rank(const Sample& sample, const Intake* winner);
  void add_other_offers(const Sample& sample);
  std::vector<Attributes> paths_sent(const RankedRoutes& routes, const Recipients& bank,
                                     unsigned position, const Sample& sample, PrefixMask& alike);
  bool would_send(const RankedRoutes& routes, OfferId id, const Recipients& bank, unsigned position,
                  const Sample& sample, PrefixMask& alike, ExportedRoute& sent);
  bool would_send(const RankedRoutes& routes, const Recipients& bank, unsigned position,
                  const Sample& sample, PrefixMask& alike, ExportedRoute& sent);

  const Router& router_;
  RouterSettings settings_;
  OnMove on_move_;
  OnGivers on_givers_;
  std::string lost_;
  std::optional<Resolver> resolver_;
  std::vector<std::uint64_t> sessions_seen_;
  std::vector<SourceState> states_seen_;
  std::map<Slot, boost::unordered_flat_set<Asn>> origins_;  // of those that may pass their limit
  std::map<Slot, std::size_t> origin_counts_;
  std::set<std::string> unknowns_;

  RankedRoutes before_;
  RankedRoutes after_;
  std::vector<Future> futures_;         // by slot
  std::vector<Recipients> recipients_;  // by bank
  bool all_export_alike_ = true;
  bool has_takers_of_paths_ = false;  // before or after
  Buffer unused_output_;
  ImportPolicy policy_;
  Attributes attributes_;
  std::vector<std::uint32_t> words_;
  std::vector<Intake> intakes_;  // they keep their memory, so only the first few count
  std::size_t intake_count_ = 0;
  std::vector<Offer> offers_;
  InstallRules install_before_{install_filter_of(router_.config()), settings_.roas};
  InstallRules install_after_{nullptr, nullptr};
  ExportedRoute sent_before_;
  ExportedRoute sent_after_;

  Tally routes_;
  Tally kernel_routes_;
  std::size_t shared_differently_ = 0;
  std::map<std::string, Newcomer> newcomers_;  // by name
  std::vector<NeighborTally> tallies_;         // by slot
};

}  // namespace kestrel
