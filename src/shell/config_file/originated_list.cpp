#include "shell/config_file/originated_list.hpp"

#include <fmt/core.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <tuple>

#include "core/wire/nlri.hpp"
#include "shell/config_file/error.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

auto key(const OriginatedGroup& of) { return std::tie(of.communities, of.large_communities); }

std::vector<Prefix> merged(std::span<const Prefix> some, std::span<const Prefix> others) {
  std::vector<Prefix> all;
  all.reserve(some.size() + others.size());
  std::ranges::merge(some, others, std::back_inserter(all));
  return all;
}

std::vector<OriginatedGroup> merged(std::vector<OriginatedGroup> groups,
                                    std::vector<OriginatedGroup> more) {
  const auto old_size = static_cast<std::ptrdiff_t>(groups.size());
  for (OriginatedGroup& group : more) {
    const std::span old = std::span{groups}.first(old_size);
    const auto same = std::ranges::lower_bound(old, key(group), {}, key);
    if (same != old.end() && key(*same) == key(group)) {
      same->prefixes = SharedPrefixes{merged(same->prefixes, group.prefixes)};
    } else {
      groups.push_back(std::move(group));
    }
  }
  std::ranges::inplace_merge(groups, groups.begin() + old_size, {}, key);
  std::erase_if(groups, [](const OriginatedGroup& group) { return group.prefixes.empty(); });
  return groups;
}

}  // namespace

std::size_t OriginatedListReader::PrefixHash::operator()(const Prefix& prefix) const {
  const std::uint8_t* bytes = prefix.address().bytes().data();
  if (prefix.family() == Family::ipv4)
    return std::uint64_t{load_big_u32(bytes)} << 8U | prefix.length();
  return XXH3_64bits_withSeed(bytes, address_size(Family::ipv6), prefix.length());
}

OriginatedListReader::OriginatedListReader(const Config* earlier)
    : earlier_{earlier != nullptr && earlier->originated_lines ? earlier : nullptr} {
  if (earlier_ == nullptr) return;
  const auto& stretches = earlier_->originated_lines->stretches;
  is_reused_.resize(stretches.size());
  places_.reserve(stretches.size());
  for (std::size_t index = 0; index < stretches.size(); ++index)
    places_.try_emplace(stretches[index]->hash, index);
}

bool OriginatedListReader::has_changed_much() const {
  return earlier_ != nullptr && touched_.size() > 1024 + earlier_->originated_lines->size / 8;
}

void OriginatedListReader::count(std::size_t prefixes) {
  lines_.size += prefixes;
  if (lines_.size > max_list_entries)
    throw Error{fmt::format("more than {} prefixes", max_list_entries)};
}

void OriginatedListReader::add_line(std::string_view line) {
  count(1);
  line = bare_entry(line);
  const Prefix prefix = parse_prefix(take_word(line));
  collector_.add(prefix, collector_.spelling_of(line));
  in_stretch_.u8(std::to_underlying(prefix.family()));
  encode(prefix, in_stretch_);
  if (earlier_ != nullptr) touched_.try_emplace(prefix, 0);
}

void OriginatedListReader::end_stretch(const Stretch::Hash& hash) {
  const std::size_t size = lines_.size - std::exchange(size_before_stretch_, lines_.size);
  const Bytes prefixes = in_stretch_.bytes();
  lines_.stretches.push_back(
      std::make_shared<const Stretch>(Stretch{hash, size, {prefixes.begin(), prefixes.end()}}));
  in_stretch_.clear();
}

// Each earlier stretch serves once, so that every line is counted.
bool OriginatedListReader::reuse(const Stretch::Hash& hash) {
  if (earlier_ == nullptr) return false;
  const auto& all = earlier_->originated_lines->stretches;
  if (next_ == all.size() || all[next_]->hash != hash) {
    const auto place = places_.find(hash);
    if (place == places_.end()) return false;
    next_ = place->second;
  }
  if (is_reused_[next_]) return false;
  is_reused_[next_] = true;
  count(lines_.stretches.emplace_back(all[next_++])->size);
  size_before_stretch_ = lines_.size;
  return true;
}

std::size_t OriginatedListReader::add_file(const std::filesystem::path& path) {
  end_stretch({});
  const std::size_t before = lines_.size;
  TextFile file{path};
  file.for_each_stretch([&](TextFile::Stretch text) {
    const XXH128_hash_t hash = XXH3_128bits(text.lines.data(), text.lines.size());
    if (has_changed_much() || reuse({hash.high64, hash.low64})) return;
    file.for_each_line(text, [this](std::string_view line) { add_line(line); });
    end_stretch({hash.high64, hash.low64});
  });
  return lines_.size - before;
}

void OriginatedListReader::note_lost_stretches() {
  for (std::size_t index = 0; index < is_reused_.size() && !has_changed_much(); ++index) {
    if (is_reused_[index]) continue;
    const std::vector<std::uint8_t>& bytes = earlier_->originated_lines->stretches[index]->prefixes;
    for (std::size_t at = 0; at < bytes.size(); at += 1 + encoded_size(bytes[at + 1]))
      ++touched_[decode_prefix(Family{bytes[at]}, &bytes[at + 1])];
  }
}

// The lines that a touched prefix still has in reused stretches go to the collector, which so sees
// all of that prefix's.
std::vector<OriginatedGroup> OriginatedListReader::untouched_groups() {
  const std::vector<Prefix>& repeats = earlier_->originated_lines->repeats;
  const auto is_touched = [&](const Prefix& prefix) { return touched_.contains(prefix); };
  std::ranges::remove_copy_if(repeats, std::back_inserter(lines_.repeats), is_touched);
  std::vector<OriginatedGroup> groups = earlier_->originated;
  for (OriginatedGroup& group : groups) {
    if (touched_.empty() || std::ranges::none_of(group.prefixes, is_touched)) continue;
    const std::uint32_t spelling = collector_.add_spelling(group);
    std::vector<Prefix> others;
    others.reserve(group.prefixes.size());
    for (const Prefix& prefix : group.prefixes) {
      const auto entry = touched_.find(prefix);
      if (entry == touched_.end()) {
        others.push_back(prefix);
        continue;
      }
      const std::size_t lines = 1 + std::ranges::equal_range(repeats, prefix).size();
      for (std::size_t line = entry->second; line < lines; ++line) collector_.add(prefix, spelling);
    }
    group.prefixes = SharedPrefixes{std::move(others)};
  }
  return groups;
}

bool OriginatedListReader::finish(Config& config) && {
  end_stretch({});
  note_lost_stretches();
  if (has_changed_much()) return false;
  std::vector<OriginatedGroup> untouched;
  if (earlier_ != nullptr) untouched = untouched_groups();
  auto [groups, repeats] = std::move(collector_).finish();
  config.originated =
      untouched.empty() ? std::move(groups) : merged(std::move(untouched), std::move(groups));
  lines_.repeats = merged(lines_.repeats, repeats);
  config.originated_lines = std::make_shared<const OriginatedLines>(std::move(lines_));
  return true;
}

}  // namespace kestrel::config
