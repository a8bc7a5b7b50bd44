#pragma once

#include "core/router/router.hpp"
#include "shell/control/plan/session_fates.hpp"

namespace kestrel::control {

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

// Runs rows of the live table through a candidate configuration, with the real import, decision and
// export code, in a table of its own that holds one row at a time.
class Forecast {
 public:
  struct NeighborTally {
    Tally accepted;
    Tally advertised;
  };
  // An installed route that would come from elsewhere. A missing source is a missing route.
  using OnMove =
      std::function<void(const Prefix&, std::optional<Slot> from, std::optional<Slot> to)>;
  // Prefixes that share a row, or that have none.
  struct Sample {
    std::span<const Prefix> prefixes;  // by place
    PrefixMask wanted = 0;
    const RoutePage* page = nullptr;
    RowIndex row = no_row;
    std::optional<Offer::Words> own_offer;  // if ours changes; empty for none
  };

  Forecast(const Router& router, std::shared_ptr<const Config> candidate, OnMove on_move);

  // Call whenever the router has run since the last sample.
  void follow_sessions();
  void add(const Sample& sample);

  [[nodiscard]] const Tally& routes() const { return routes_; }
  [[nodiscard]] NeighborTally tally(const SessionFate& fate) const;

 private:
  struct Future {
    bool is_up = false;
    ImportProfile import;
    PerFamily<bool> families;
    bool imports_alike = false;
    bool exports_alike = false;
  };
  struct Intake {
    Slot slot = local_slot;
    bool was_accepted = false;
    OfferId offer = OfferId::none;  // in the scratch table
  };
  // An added neighbor. It is taken to agree to all that we offer.
  struct Newcomer {
    std::string_view name;
    Recipients alone{bank_of(max_neighbors) + 1};  // in a bank where no route comes from
    Tally advertised;
  };

  void add_newcomer(const NeighborConfig& config);
  void count_for_newcomers(const Sample& sample, PrefixMask prefixes, OfferId after);
  void add_future(const Neighbor& neighbor, const NeighborConfig& successor);
  void import_offers(const Sample& sample, PrefixMask& alike);
  OfferId import_offer(const Sample& sample, OfferId live, PrefixMask& alike);
  OfferId decide();
  void count_move(const Sample& sample, PrefixMask prefixes, OfferId before, OfferId after);
  void count_exports(const Sample& sample, PrefixMask prefixes, OfferId before, OfferId after);
  bool would_send(const Table& table, OfferId offer, const Recipients& bank, unsigned position,
                  const Sample& sample, PrefixMask& alike, ExportedRoute& route);

  const Router& router_;
  const Table& live_;
  RouterSettings settings_;
  OnMove on_move_;
  std::vector<std::uint64_t> sessions_seen_;

  Table scratch_;
  std::vector<Future> futures_;         // by slot
  std::vector<Recipients> recipients_;  // by bank
  bool all_export_alike_ = true;
  Buffer unused_output_;
  ImportPolicy policy_;
  Attributes attributes_;
  std::vector<Intake> intakes_;
  ExportedRoute sent_before_;
  ExportedRoute sent_after_;

  Tally routes_;
  std::vector<Newcomer> newcomers_;
  std::vector<NeighborTally> tallies_;  // by slot
};

}  // namespace kestrel::control
