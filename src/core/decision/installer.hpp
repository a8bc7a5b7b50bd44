#pragma once

#include <functional>

#include "core/decision/change_feed.hpp"
#include "core/decision/edit_planner.hpp"
#include "core/decision/intake.hpp"
#include "core/table/shelving.hpp"

namespace kestrel {

// The only writer of rows. Storing offers only marks their rows. Those are decided together later,
// in the order of their ids, so a row that several neighbors change in one turn is decided once.
class Installer : private RowFollower {
 public:
  explicit Installer(Table& table) : table_{table} { table.rows.add_follower(*this); }

  // In the order given.
  void store(Slot source, std::span<const Edit> edits);
  // The same for what the source has just said, whether or not that is a change.
  void store_news(Slot source, std::span<const Edit> edits) {
    for (const Edit& edit : intake_.has_any_of(source) ? edits : edits.first(0))
      store_intake_in(edit.page);
    if (before_news_) before_news_(source, edits);
    is_news_of_a_wave_ = sends_wave_ && sends_wave_(source);
    store(source, edits);
    is_news_of_a_wave_ = false;
  }
  // The same for part of a table, which may wait in the intake. The source must have no stale
  // offers and no limit on its origins, and takes_bulk() must hold.
  void store_bulk(Slot source, std::span<const Edit> edits);
  [[nodiscard]] bool takes_bulk(Slot source) const;
  void store_intake_in(PageId page);
  void store_whole_intake();
  [[nodiscard]] bool has_room_for_an_intake() const;
  Intake& intake() { return intake_; }
  [[nodiscard]] const Intake& intake() const { return intake_; }
  void ask_who_sends_waves(std::function<bool(Slot)> ask) { sends_wave_ = std::move(ask); }
  // The undecided rows whose last news came with a wave.
  [[nodiscard]] const RowSet& brought_by_waves() const { return brought_; }
  using NewsListener = std::function<void(Slot, std::span<const Edit>)>;
  void call_before_news(NewsListener listener) { before_news_ = std::move(listener); }
  // It hears of each offer that gets another id, and is still the same route.
  using RenameListener = std::function<void(RowId, OfferId before, OfferId after)>;
  void call_on_rename(RenameListener listener) { on_rename_ = std::move(listener); }
  // It hears of each accepted offer in a watched row that is withdrawn or replaced, or whose link
  // fails, and says whether to go on watching.
  using DeathListener = std::function<bool(RowId, OfferId)>;
  void call_on_death(DeathListener listener) { on_death_ = std::move(listener); }
  void watch(RowId row) { watched_.add(row); }
  // For loose prefixes that have none. Their routes do not change, though their offers' ids may.
  void set_label(PrefixGroup group, Label label);
  std::expected<Catalog*, ShelvingFault> add_catalog(const CatalogBody& body, Slot from) {
    store_whole_intake();  // its prefixes may become twins
    return shelve(table_, body, from);
  }
  // Gives routes that were in the table first the name of the catalog that was cut for them. They
  // do not change either.
  void name_offers(const Catalog& catalog);

  // The state counts in every decision from now on, and sweep() brings the table into line.
  void change_state(Slot source, SourceState state);
  // Marks about so many of those sources' rows, and removes the offers of the lost ones.
  void sweep(std::size_t rows);
  // Call when all is decided.
  void end_sweep();
  [[nodiscard]] bool is_sweeping() const { return !swept_.empty(); }
  [[nodiscard]] bool is_sweeping(Slot source) const {
    return source < is_swept_.size() && is_swept_[source];
  }

  // Has the row decided again.
  void mark(RowId row) { undecided_.add(row); }
  [[nodiscard]] const RowSet& undecided() const { return undecided_; }
  // Decides the next few marked rows, and changes none. Empty once there are no more.
  std::span<Decision> propose();
  // For those, with any of the row's offers as `after`.
  void install(std::span<const Decision> decisions);

  // Since the last call, if an observer follows offers or they are for a route server's clients.
  std::vector<OfferChange> take_offer_changes() { return std::exchange(offer_changes_, {}); }
  [[nodiscard]] bool has_changes() const { return !undecided_.empty() || !offer_changes_.empty(); }
  // Call after each event, such as a read. The rows of one that has changed only a few are *lone*.
  void end_event();
  void forget_event() { in_event_.clear(); }
  std::vector<RowId> take_lone_rows() {
    forget_event();
    return std::exchange(lone_, {});
  }
  // Rows that may have become equal to others.
  RowSet& stirred() { return stirred_; }
  // How many have lost their last offer. The caller resets it.
  std::size_t& emptied_prefixes() { return emptied_prefixes_; }
  // How many of the source's offers may have ceased to be used. The caller resets it.
  std::size_t& dropped_of(Slot source) {
    if (source >= dropped_.size()) dropped_.resize(source + 1);
    return dropped_[source];
  }

  ChangeFeed& feed() { return feed_; }
  [[nodiscard]] const ChangeFeed& feed() const { return feed_; }

 private:
  void fit(RowId end) override { sources_near_.resize(end / 64); }
  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override;
  void merged(RowId row, RowId into) override;

  void put_twins(Slot source, std::size_t first, std::size_t count);
  void put(Slot source, RowId row, OfferId offer);
  void split_for(PageId page, std::span<Intake::Entry> entries);
  void put_all(RowId row, std::span<const Intake::Entry> entries, std::span<std::uint16_t> numbers);
  void count(Source& from, OfferId offer, std::ptrdiff_t prefixes) {
    if (offer == OfferId::none) return;
    offered_prefixes_ += prefixes;
    from.received += prefixes;
    from.received_of[family_of(offer)] += prefixes;
    if (!table_.offers.rank(offer).is_eligible()) return;
    from.accepted += prefixes;
    from.accepted_of[family_of(offer)] += prefixes;
  }
  [[nodiscard]] bool may_alter_decision(const Row& row, OfferId before, OfferId after) const;
  void note_change(RowId row, OfferId before, OfferId after);
  void rename(PrefixGroup ids, OfferId before, OfferId after);
  OfferId choose(RowId row);
  OfferId choose_by_attributes(RowId row);
  void split_by_labels(RowId row);

  Table& table_;
  ChangeFeed feed_{table_};
  NewsListener before_news_;
  RenameListener on_rename_;
  DeathListener on_death_;
  std::function<bool(Slot)> sends_wave_;
  bool is_news_of_a_wave_ = false;
  EditPlanner planner_{table_};
  std::vector<std::uint32_t> whole_;
  std::vector<std::uint32_t> fitted_;
  std::size_t growth_ = 0;  // in bytes, during store()

  Intake intake_;
  std::size_t offered_prefixes_ = 0;  // by all sources together
  std::vector<OfferId> merged_;
  std::vector<Slot> owners_;
  std::vector<std::uint16_t> lists_;
  std::vector<Intake::Entry> replacing_;

  RowSet undecided_;
  RowSet brought_;
  RowSet stirred_;
  RowSet watched_;
  std::vector<RowId> rows_;
  std::vector<Decision> decisions_;
  std::vector<OfferChange> offer_changes_;
  std::vector<RowId> in_event_;  // up to one too many
  std::vector<RowId> lone_;
  std::size_t emptied_prefixes_ = 0;
  std::vector<std::size_t> dropped_;  // by slot

  std::vector<SlotMask> sources_near_;  // for each 64 rows: who may offer there, in any bank
  RowSet unswept_;
  std::vector<Slot> swept_;
  std::vector<bool> is_swept_;  // the same, by slot
};

}  // namespace kestrel
