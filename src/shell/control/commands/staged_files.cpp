#include "shell/control/commands/staged_files.hpp"

namespace kestrel::control {

// The prefix keeps its id for as long as it is announced, and the mark is gone before that ends.
bool StagedFile::mark(const Prefix& prefix) {
  if (!originator_.offers_announced(prefix) || was_added(prefix)) return false;
  const PrefixId id = prefixes_.find(prefix);
  if (id == PrefixIndex::absent) return false;
  if (page_of(id) >= marked_.size()) marked_.resize(page_of(id) + 1);
  marked_[page_of(id)] |= bit(place_of(id));
  return true;
}

bool StagedFile::unmark(PrefixId id) {
  if (id == PrefixIndex::absent || page_of(id) >= marked_.size()) return false;
  PrefixMask& page = marked_[page_of(id)];
  const bool was_marked = (page & bit(place_of(id))) != 0;
  page &= ~bit(place_of(id));
  while (!marked_.empty() && marked_.back() == 0) marked_.pop_back();
  return was_marked;
}

const SharedLiveRoute& StagedFile::add(const Prefix& prefix, const SharedLiveRoute& route) {
  spell_out(prefix);
  return routes_.try_emplace(routes_.end(), prefix, route)->second;
}

void StagedFile::spell_out(const Prefix& prefix) {
  if (!marked_.empty() && unmark(prefixes_.find(prefix)))
    routes_.emplace(prefix, announced(prefix));
}

void StagedFile::strike_out(const Prefix& prefix) {
  if (is_being_read_) {
    struck_out_.insert(prefix);
  } else {
    spell_out(prefix);
    routes_.erase(prefix);
  }
}

std::optional<StagedFile::Entry> StagedFile::take_next() {
  Entry next;
  if (marked_.empty()) {
    next = *routes_.begin();
    routes_.erase(routes_.begin());
  } else {
    const PrefixId id = prefix_id(marked_.size() - 1, lowest_bit(marked_.back()));
    unmark(id);
    next = {prefixes_.prefix(id), announced(prefixes_.prefix(id))};
  }
  if (struck_out_.contains(next.first)) return std::nullopt;
  return next;
}

StagedFiles::StagedFiles(LiveRoutes& live) : live_{live} {
  live_.before_a_change([this](const Prefix& prefix) {
    for (StagedFile* file : files_) file->spell_out(prefix);
  });
}

bool StagedFiles::announce_before(const StagedFile& file) const {
  return std::ranges::any_of(files_.begin(), std::ranges::find(files_, &file),
                             &StagedFile::announces);
}

void StagedFiles::strike_out(const Prefix& prefix, const StagedFile* later_file) {
  for (StagedFile* file : files_) {
    if (file == later_file) break;
    const bool both_withdraw =
        !file->announces() && later_file != nullptr && !later_file->announces();
    if (!both_withdraw) file->strike_out(prefix);
  }
}

}  // namespace kestrel::control
