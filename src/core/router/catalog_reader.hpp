#pragma once

#include <functional>

#include "core/router/rib.hpp"

namespace kestrel {

// Gives each record of one neighbor's catalog message to the stage that it is for. An error means
// that the session must be reset.
struct CatalogReader {
  using Outcome = std::expected<void, Notification>;

  Outcome read(Bytes message);

  Rib& rib;
  Slot source;
  PerFamily<bool> families;
  CatalogFetcher::Limits limits;
  std::function<std::expected<Update*, Notification>(Bytes)> decode;
  std::uint64_t& updates;  // counts the announcements and withdrawals
  Instant now;
  Blame blame;  // in force

 private:
  Outcome take(const Record& record, CatalogImporter& importer);
  Outcome take_set(const Record& record, CatalogImporter& importer);
};

}  // namespace kestrel
