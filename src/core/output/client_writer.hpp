#pragma once

#include "core/output/client_routes.hpp"
#include "core/output/holdings.hpp"
#include "core/output/shared_round.hpp"

namespace kestrel {

// Writes announcements for a bank's clients into its shared round.
class ClientWriter {
 public:
  ClientWriter(const Table& table, const Recipients& bank, const ClientForms& forms,
               Holdings& holdings, SharedRound& round)
      : table_{table}, bank_{bank}, forms_{forms}, holdings_{holdings}, round_{round} {}

  // With `adds`, the prefixes are new to them.
  void announce(const ClientRoutes::Share& share, SlotMask clients, bool adds);
  // Brings size_for() up to date, but for messages that may yet get more prefixes.
  void hand_over();
  // Those too.
  void finish();
  // It grows with every byte that is made, for whomever.
  [[nodiscard]] std::size_t written() const { return written_; }

  [[nodiscard]] std::size_t size_for(unsigned position) const { return round_.size_for(position); }
  void release_buffers() { streams_ = {}; }

 private:
  // Consecutive messages for the same clients. One row's lots have different first clients, so
  // there is a stream for each position.
  struct Stream {
    SlotMask clients = 0;
    bool adds = false;
    ClientForms::Id form = ClientForms::Id::none;
    OwnTags tags;
    Buffer nlri;  // that is to go with that form
    SharedMessages messages;
    OutputCounters counters;
  };

  void end_route(Stream& stream);
  void hand_over(Stream& stream);

  const Table& table_;
  const Recipients& bank_;
  const ClientForms& forms_;
  Holdings& holdings_;
  SharedRound& round_;
  std::array<Stream, bank_size> streams_;
  SlotMask open_ = 0;
  std::size_t written_ = 0;
};

}  // namespace kestrel
