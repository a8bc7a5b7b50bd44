#include "shell/control/commands/staged_files.hpp"

namespace kestrel::control {

void StagedFile::mark(PrefixId id) {
  if (page_of(id) >= marked.size()) marked.resize(page_of(id) + 1);
  marked[page_of(id)] |= bit(place_of(id));
}

std::optional<Announcements::value_type> StagedFile::take_next(const PrefixIndex& prefixes) {
  std::optional<Announcements::value_type> next;
  if (!marked.empty()) {
    const PrefixId id = prefix_id(marked.size() - 1, lowest_bit(marked.back()));
    marked.back() &= marked.back() - 1;
    while (!marked.empty() && marked.back() == 0) marked.pop_back();
    // Its lease may have ended meanwhile. Only a later command can have announced the id's heir.
    if ((prefixes.used(page_of(id)) & bit(place_of(id))) == 0) return std::nullopt;
    next.emplace(prefixes.prefix(id), nullptr);
    routes.erase(next->first);
  } else {
    next.emplace(*routes.begin());
    routes.erase(routes.begin());
  }
  return struck_out.contains(next->first) ? std::nullopt : next;
}

bool StagedFiles::announce_before(const StagedFile& file) const {
  return std::ranges::any_of(files_.begin(), std::ranges::find(files_, &file),
                             &StagedFile::announces);
}

void StagedFiles::strike_out(const Prefix& prefix, const StagedFile* later_file) {
  for (StagedFile* file : files_) {
    if (file == later_file) break;
    if (!file->announces && later_file != nullptr && !later_file->announces)
      continue;  // they agree
    if (file->is_being_read || !file->marked.empty()) {
      file->struck_out.insert(prefix);
    } else {
      file->routes.erase(prefix);
    }
  }
}

}  // namespace kestrel::control
