#pragma once

#include <boost/container/flat_map.hpp>
#include <memory>
#include <vector>

#include "core/add_path/ghosts.hpp"
#include "core/add_path/path_news.hpp"
#include "core/output/exporter.hpp"

namespace kestrel {

class PathGroup;
class PathSender;

// The recipients that the exporter has set aside. It follows the table only while there are any.
class PathSenders : private SideOutput, private TableObserver {
 public:
  PathSenders(Table& table, ChangeFeed& feed, Exporter& exporter, std::uint64_t seed);
  PathSenders(const PathSenders&) = delete;
  PathSenders& operator=(const PathSenders&) = delete;
  PathSenders(PathSenders&&) = delete;
  PathSenders& operator=(PathSenders&&) = delete;
  ~PathSenders() override;

  // Takes a recipient over with what it holds, for the rest of its session, unless it has already.
  PathSender& adopt(Slot slot);
  // Null for any other.
  [[nodiscard]] PathSender* find(Slot slot) const;
  // For one that has not begun. It joins a group that suits it, unless it takes backups.
  void begin(PathSender& sender, bool owes_end_of_rib);
  PathGroup& found_group(const PathSender& founder);

 private:
  void remove(Slot slot) override;
  void resend(Slot slot, PerFamily<bool> families) override;
  void review(Slot slot) override;
  void review_all() override;
  void wake(RowId row) override;
  void hurry(RowId row) override;
  void follow_refusal(RowId row) override;
  Instant begin_turn(bool is_walking) override;
  Instant fill(const Sockets& sockets) override;
  [[nodiscard]] bool can_fill() const override;
  [[nodiscard]] bool has_urgent_news() const override;
  [[nodiscard]] bool is_settled() const override;
  [[nodiscard]] std::size_t advertised(Slot slot) const override;
  void count_backlogs(std::span<std::size_t> by_slot) const override;

  void route_changed(const RouteChange& change) override;
  [[nodiscard]] bool follows_offers() const override { return true; }
  void offer_changed(const OfferChange& change) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override;

  void copy_holdings(Slot slot, PathSender& sender) const;
  void note(RowId row, PathNews news);
  void note(const PathNews& news);
  void pass_on_news();
  void fill(Slot slot, PathSender& leader, const Sockets& sockets);

  Table& table_;
  ChangeFeed& feed_;
  Exporter& exporter_;
  std::uint64_t seed_;
  Ghosts ghosts_{table_};
  boost::container::flat_map<Slot, std::unique_ptr<PathSender>> senders_;
  std::vector<std::unique_ptr<PathGroup>> groups_;
  std::vector<PathSender*> loners_;  // those in no group
  std::vector<PathNews> news_;       // joined by page, since every sender must hear of each
  std::vector<Slot> failed_;         // sources whose sweep is under way
  std::size_t next_to_fill_ = 0;
  std::size_t next_group_ = 0;
};

}  // namespace kestrel
