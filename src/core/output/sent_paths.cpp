#include "core/output/sent_paths.hpp"

#include "core/output/export_judge.hpp"

namespace kestrel {

SentPaths::Path SentPaths::make_known(OfferId offer, const ExportClass& entries,
                                      SlotMask recipients) {
  // Internal neighbors learn of a doubt by the route's preference.
  const bool is_doubted = table_.source_of(offer).state == SourceState::doubted;
  const std::pair key{without_name(offer), is_doubted ? ~entries.key : entries.key};
  auto found = paths_.find(key);
  if (found == paths_.end()) {
    const std::uint16_t number = take_number();
    offers_[number] = offer;
    found = paths_.emplace(key, Path{number}).first;
  }
  Path& path = found->second;
  const SlotMask lacking = recipients & ~(path.knowing | path.refused | path.spelled_out);
  if (lacking == 0) return path;
  recipients_.for_each_kind(
      lacking, recipients_.at_next_hop(table_, offer),
      [&](SlotMask kind, const ExportProfile& /*profile*/) { send(path, offer, entries, kind); });
  return path;
}

// A number only shortens records. So when they run out, all are given anew, and no route changes.
std::uint16_t SentPaths::take_number() {
  if (spare_numbers_.empty()) {
    if (offers_.size() > std::numeric_limits<std::uint16_t>::max()) {
      offers_.clear();
      paths_.clear();
    }
    spare_numbers_.push_back(static_cast<std::uint16_t>(offers_.size()));
    offers_.emplace_back();
  }
  const std::uint16_t number = spare_numbers_.back();
  spare_numbers_.pop_back();
  return number;
}

void SentPaths::send(Path& path, OfferId offer, const ExportClass& entries, SlotMask kind) {
  const ExportProfile& profile = recipients_[lowest_bit(kind)].profile;
  if (!route_
           .encode_head(table_, offer, family_of(offer), profile, entries.prefix_class,
                        entries.example)
           .accepted) {
    path.refused |= kind;
    return;
  }
  if (route_.message().size() > largest_specimen || !has_room_for_labels(route_)) {
    path.spelled_out |= kind;
    return;
  }
  constexpr std::array<std::uint8_t, 1> default_route{0};
  specimen_.clear();
  route_.message().write(default_route, extended_message_limit, specimen_);
  for (const unsigned position : SetBits{kind}) {
    const std::optional<NextHop>& ours = recipients_[position].profile.next_hop[family_of(offer)];
    if (ours && route_.has_our_next_hop())
      ours->write_to(specimen_.data() + route_.message().next_hop_offset());
    writer_.write({.kind = RecordKind::path,
                   .bytes = specimen_.bytes().subspan(header_size),
                   .path = path.number},
                  bit(position));
  }
  path.knowing |= kind;
  path.sent_to |= kind;
}

bool SentPaths::take_over(OfferId offer, std::uint64_t key, Path path) {
  if (path.number < offers_.size() || !paths_.try_emplace({without_name(offer), key}, path).second)
    return false;
  skip_to(path.number);
  offers_.push_back(offer);
  return true;
}

void SentPaths::skip_to(std::size_t number) {
  for (; offers_.size() < number; offers_.push_back(OfferId::none))
    spare_numbers_.push_back(static_cast<std::uint16_t>(offers_.size()));
}

void SentPaths::remove_recipient(unsigned position) {
  reconsider(position);
  for (auto& [key, path] : paths_) path.sent_to &= ~bit(position);
}

void SentPaths::reconsider(unsigned position) {
  for (auto& [key, path] : paths_) {
    for (SlotMask* mask : {&path.knowing, &path.refused, &path.spelled_out})
      *mask &= ~bit(position);
  }
}

void SentPaths::forget_offers(const std::function<bool(OfferId)>& is_freed) {
  erase_if(paths_, [&](const auto& entry) {
    if (!is_freed(entry.first.first)) return false;
    writer_.write({.kind = RecordKind::path, .path = entry.second.number}, entry.second.sent_to);
    spare_numbers_.push_back(entry.second.number);
    return true;
  });
}

}  // namespace kestrel
