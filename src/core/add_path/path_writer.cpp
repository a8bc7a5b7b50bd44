#include "core/add_path/path_writer.hpp"

#include <algorithm>

#include "core/wire/path_ids.hpp"

namespace kestrel {

void PathWriter::announce(PrefixId id, std::size_t cell, const DuePath& path) {
  const std::uint64_t digest = path.cell.digest;
  auto* found = std::ranges::find(open_, digest, &Announcement::digest);
  if (found == open_.end()) {
    found = &open_[opened_++ % open_.size()];
    write(*found);
    found->digest = digest;
    found->family = family_of(path.offer);
    found->has_our_next_hop = path.route.has_our_next_hop();
    found->route.copy(path.route.message());
  }
  append(id, cell, found->nlri);
}

void PathWriter::withdraw(PrefixId id, std::size_t cell) {
  append(id, cell, withdrawn_[prefixes_.family(page_of(id))]);
}

void PathWriter::append(PrefixId id, std::size_t cell, Buffer& nlri) const {
  if (recipient().profile.path_ids[prefixes_.family(page_of(id))]) nlri.u32(path_id_of(cell));
  prefixes_.append_nlri(group_of(id), nlri);
  ++recipient().counters->prefixes;
}

void PathWriter::write(Announcement& announcement) const {
  if (announcement.nlri.empty()) return;
  const Recipient& to = recipient();
  const Bytes nlri = announcement.nlri.bytes();
  const std::size_t limit = to.profile.message_limit;
  const std::size_t start = to.out->size();
  to.counters->updates += to.profile.path_ids[announcement.family]
                              ? announce_paths(announcement.route, nlri, limit, *to.out)
                              : announcement.route.write(nlri, limit, *to.out);
  announcement.nlri.clear();
  if (shared_ != nullptr && announcement.has_our_next_hop)
    shared_->note_next_hops(start, announcement.family, announcement.route);
}

void PathWriter::finish() {
  const Recipient& to = recipient();
  for (const Family family : all_families) {
    const Nlri nlri{family, withdrawn_[family].bytes()};
    to.counters->updates += to.profile.path_ids[family] ? withdraw_paths(nlri, *to.out)
                                                        : encode_withdrawals(nlri, *to.out);
    withdrawn_[family].clear();
  }
  for (Announcement& announcement : open_) write(announcement);
}

std::size_t PathWriter::size() const {
  std::size_t size =
      handed_over_ + recipient().out->size() + withdrawn_.ipv4.size() + withdrawn_.ipv6.size();
  for (const Announcement& announcement : open_) size += announcement.nlri.size();
  return size;
}

}  // namespace kestrel
