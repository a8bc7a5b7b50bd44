#pragma once

#include <memory>

#include "core/config/config.hpp"
#include "core/import/catalog_cutter.hpp"
#include "core/import/live_routes.hpp"
#include "core/import/offer_batch.hpp"

namespace kestrel {

// Keeps this router's own offers in step with its configuration's list and its live routes, in
// slices. The list wins where both have a prefix, and passing from one to the other withdraws
// nothing. Live routes do not wait for a change of the list.
class Originator {
 public:
  Originator(Table& table, Installer& installer)
      : table_{table}, batch_{table, installer}, cutter_{table, installer} {}

  void set_target(std::shared_ptr<const Config> config);
  [[nodiscard]] bool is_busy() const {
    return is_walking() || live_.has_changes() || has_room_again() || are_defaults_outdated() ||
           (may_originate_default_ && are_exits_outdated());
  }
  [[nodiscard]] bool is_walking() const { return target_ || next_; }
  // Some prefixes may have gained a community that lets them out, and others have yet to go.
  [[nodiscard]] bool is_swapping() const {
    return target_ && (pass_ == Pass::changing || pass_ == Pass::withdrawing);
  }
  void run_slice(std::size_t rows_in_a_slice);

  [[nodiscard]] LiveRoutes& live() { return live_; }
  [[nodiscard]] const LiveRoutes& live() const { return live_; }
  [[nodiscard]] bool offers_announced(const Prefix& prefix) const {
    return offered_live_.contains(prefix) && live_.announced().contains(prefix);
  }
  // Whether our offer for the prefix comes from the list.
  [[nodiscard]] bool is_listed(const Prefix& prefix) const;
  // And the latest list has it too.
  [[nodiscard]] bool stays_listed(const Prefix& prefix) const;
  // Whether a provider's default route would lie behind ours, the neighbor in that slot aside.
  [[nodiscard]] bool has_exit(Family family, std::optional<Slot> without = {}) const;

  static void pack_own(const Attributes& attributes, std::vector<std::uint32_t>& offer,
                       bool is_default = false);
  // The default route that we generate. It leaves `offer` empty if no neighbor is to get one.
  static void pack_default(const Config& config, bool has_provider,
                           std::vector<std::uint32_t>& offer);
  // The families in which a provider offers an accepted route.
  static PerFamily<bool> provided_families(std::span<const Source> sources);

 private:
  // From one list to the next. New routes are first given catalogs. Then come the changes, so that
  // a prefix that only gets other communities is never withdrawn. Additions come last, so that no
  // neighbor is offered more prefixes than either list has.
  enum class Pass : std::uint8_t { cutting, changing, withdrawing, adding };

  [[nodiscard]] const Config* coming_list() const { return next_ ? next_.get() : target_.get(); }
  [[nodiscard]] bool has_room_again() const { return table_.prefixes.size() < prefixes_when_full_; }
  [[nodiscard]] bool are_defaults_outdated() const {
    return follows_providers_ && provided_ != provided_families(table_.sources);
  }
  [[nodiscard]] bool are_exits_outdated() const;
  // Our offer for the default route, if it must be ranked anew. Otherwise it is empty.
  [[nodiscard]] std::vector<std::uint32_t> reranked_default(Family family) const;
  void follow_exits();
  void offer_all_again();
  void apply_batch();
  std::size_t step();
  void begin_walk();
  void end_pass();
  void withdraw_difference(const OriginatedGroup& group);
  void offer_difference(const OriginatedGroup& group);
  std::span<const Prefix> counterpart(const Config& config, const OriginatedGroup& group);
  bool hand_over(const Prefix& prefix);
  void follow_live_routes(std::size_t most_compared);
  void review_awaiting_list();
  void offer_default_routes(const Config& config);
  void enter(std::span<const Prefix> prefixes, Offer::Words offer);
  Offer::Words offer_for(const OriginatedGroup& group, bool is_default = false);
  // Our offer for the prefix, with its label in it. Empty if there is none.
  [[nodiscard]] std::vector<std::uint32_t> own_offer(const Prefix& prefix) const;
  [[nodiscard]] bool is_offered(const Prefix& prefix, Offer::Words offer) const;

  Table& table_;
  OfferBatch batch_;
  std::shared_ptr<const Config> applied_ = std::make_shared<const Config>();
  std::shared_ptr<const Config> target_;
  std::shared_ptr<const Config> next_;  // waits until the target has been reached
  CatalogCutter cutter_;
  Pass pass_ = Pass::cutting;
  bool cuts_catalogs_ = false;
  bool follows_providers_ = false;
  bool may_originate_default_ = false;
  PerFamily<bool> provided_;            // as the generated default routes have it
  bool offers_all_anew_ = false;        // since that has changed
  bool has_additions_ = false;          // that an earlier pass has left for a later one
  std::size_t prefixes_when_full_ = 0;  // in the table, if some of ours found no room
  std::size_t group_ = 0;
  std::size_t counterpart_ = 0;  // how far the other configuration's groups have been passed
  std::size_t position_ = 0;
  std::vector<std::uint32_t> offer_words_;
  Buffer nlri_;
  std::vector<Prefix> difference_;
  LiveRoutes live_;
  std::set<Prefix> offered_live_;
  std::set<Prefix> awaiting_list_;  // no longer live, but about to be listed
};

}  // namespace kestrel
