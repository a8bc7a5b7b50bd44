#include "core/import/import_job.hpp"

namespace kestrel {
namespace {

bool only_announces(const Update& update) {
  return update.fault.empty() && !update.treat_as_withdraw && !update.end_of_rib &&
         update.other_reach.empty() && update.other_unreach.empty() &&
         std::ranges::all_of(update.withdrawn, [](Nlri nlri) { return nlri.bytes.empty(); });
}

}  // namespace

void ImportJob::begin(Slot source) {
  source_ = source;
  bodies_.clear();
  ends_.clear();
  left_.clear();
  importer_.batch().assignments().clear();  // a session may end between two parts
}

void ImportJob::prepare(const ImportProfile& profile, UpdateDialect dialect,
                        PerFamily<bool> families) {
  std::fill_n(bodies_.prepare(padding), padding, 0);
  OfferBatch& batch = importer_.batch();
  std::vector<std::optional<std::size_t>> ends_of_blocks;  // nothing for one that is left
  for (std::size_t first = 0; first < count(); first += ends_of_blocks.size()) {
    ends_of_blocks.clear();
    for (std::size_t number = first; number < count() && !batch.is_full(); ++number) {
      const auto update = decoder_.decode(body(number), dialect);
      const bool is_plain = update && only_announces(**update);
      if (is_plain) importer_.add(profile, **update, body(number), families);
      ends_of_blocks.push_back(is_plain ? std::optional{batch.block_count()} : std::nullopt);
    }
    batch.find_prefixes(source_);
    for (std::size_t number = first, block = 0; const auto end : ends_of_blocks) {
      if (!end || !batch.enter_if_known(std::exchange(block, *end), *end)) leave(number);
      ++number;
    }
    batch.clear();
  }
  left_.push_back({count(), count()});
}

void ImportJob::leave(std::size_t number) {
  if (left_.empty() || left_.back().end != number) {
    importer_.batch().assignments().end_part();
    left_.push_back({number, number});
  }
  ++left_.back().end;
}

}  // namespace kestrel
