#pragma once

#include "core/router/loss_flood.hpp"
#include "core/router/rib.hpp"
#include "core/session/sync.hpp"

namespace kestrel {

// Gives each record of one neighbor's catalog message to the stage that it is for. An error means
// that the session must be reset.
struct CatalogReader {
  using Outcome = std::expected<void, Notification>;

  // How far one neighbor's input has been read. A step ends when its effort is spent, even within a
  // message, so that other neighbors get their turn.
  struct Progress {
    effort::Steps effort = 0;  // of this step
    bool is_paused = false;    // the same message must be given again, in the next step
    std::size_t next = 0;      // an offset in it
  };

  Outcome read(Bytes message);

  Rib& rib;
  Slot source;
  PerFamily<bool> families;
  CatalogFetcher::Limits limits;
  std::function<std::expected<Update*, Notification>(Bytes)> decode;
  std::uint64_t& updates;  // counts the announcements and withdrawals
  Instant now;
  Progress& progress;
  Sync& sync;
  LossFlood& flood;
  Features features{};

 private:
  Outcome take(std::span<const Record> records);
  Outcome take(const Record& record);
  Outcome take_routes(const Record& record);
};

}  // namespace kestrel
