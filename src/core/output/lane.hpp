#pragma once

#include <memory>

#include "core/output/holdings.hpp"
#include "core/output/row_sort.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// The rows on which a bank's recipients may be owed one kind of message. It is only a hint, and may
// name too many: each row is looked at again when its turn comes.
//
// Recipients that start together share a *worklist*, in which a route's rows lie together so that
// it needs one message. What is marked meanwhile waits for their next. So does the rest of
// the lane, if memory allows only a short worklist.
class Lane {
 public:
  // A lane sends nothing while it sorts in steps, so lesser news must not take its rounds
  // meanwhile.
  enum class Sorting : std::uint8_t { at_once, in_steps };

  Lane(Table& table, const Holdings& holdings, Sorting sorting = Sorting::at_once)
      : table_{table}, holdings_{holdings}, sorting_{sorting} {}

  void keep_open(std::size_t bytes) { tiles_.keep_open(bytes); }
  void mark(RowId row, SlotMask recipients) {
    if (recipients == 0) return;
    Tile& tile = tiles_.edit(row / 64);
    if (tile.rows == 0) marked_tiles_.add(row / 64);
    tile.recipients |= recipients;
    tile.rows |= bit(row % 64);
    marked_ |= recipients;
  }
  [[nodiscard]] SlotMask pending() const { return marked_ | listed_; }
  // Those who are part of the way through a worklist.
  [[nodiscard]] SlotMask listed() const { return listed_; }
  // Those whose sockets have been full since they were last through with it.
  [[nodiscard]] SlotMask lagging() const { return lagging_; }
  void note_full(SlotMask recipients) { lagging_ = (lagging_ | recipients) & pending(); }
  void remove_recipient(unsigned position);
  // Marks all that the other has yet to serve.
  void absorb(const Lane& other);
  // Gives them a new worklist, with all that they are owed now.
  void start_again(SlotMask recipients);
  // To what the memory now allows.
  void shorten_worklists();

  // Calls `send(rows, recipients)` with what comes next for those who are ready. That returns how
  // many of the rows it has dealt with.
  template <typename Send>
  void serve(SlotMask ready, const Send& send) {
    if ((ready & pending()) == 0) return;
    form_parties(ready);
    for (Party& party : parties_) {
      if ((party.members & ready) == 0 || party.rows->go_on_sorting()) continue;
      if (const std::size_t end = next_stop(party, ready); end > party.position)
        party.position += send(Stretch{*party.rows, party.position, end}, party.members);
      if (party.position == party.rows->size()) listed_ &= ~std::exchange(party.members, 0);
    }
    std::erase_if(parties_, [](const Party& party) { return party.members == 0; });
  }

 private:
  struct Tile {
    SlotMask recipients = 0;
    std::uint64_t rows = 0;
    bool operator==(const Tile&) const = default;
  };
  class List : public Worklist {
   public:
    List(Table& table, Worklist rows, Sorting sorting);
    List(const List&) = delete;
    List& operator=(const List&) = delete;
    List(List&&) = delete;
    List& operator=(List&&) = delete;
    ~List();

    // Does a round's share of that. Returns false if none was left.
    bool go_on_sorting();

   private:
    Budget& budget_;
    std::optional<RowSort> sort_;
    bool is_just_gathered_ = true;
  };
  struct Party {
    std::shared_ptr<List> rows;
    std::size_t position = 0;
    SlotMask members = 0;
  };

  void mark_rest(const Party& party, SlotMask recipients);
  void form_parties(SlotMask ready);
  [[nodiscard]] std::size_t next_stop(const Party& party, SlotMask ready) const;
  Worklist gather(SlotMask recipients);

  Table& table_;
  const Holdings& holdings_;
  Sorting sorting_;
  FoldedArray<Tile> tiles_;  // of 64 rows
  RowSet marked_tiles_;
  std::array<std::uint32_t, bank_size> next_tile_{};  // where each one's last worklist was cut
  SlotMask marked_ = 0;
  SlotMask listed_ = 0;
  SlotMask lagging_ = 0;
  std::vector<Party> parties_;
};

}  // namespace kestrel
