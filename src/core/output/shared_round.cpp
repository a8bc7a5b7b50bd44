#include "core/output/shared_round.hpp"

namespace kestrel {

void SharedMessages::note_next_hops(std::size_t start, Family family, std::size_t offset) {
  for (std::size_t message = start; message < bytes.size(); message = end_of(message))
    next_hops[family].push_back(static_cast<std::uint32_t>(message + offset));
}

void SharedMessages::find_tags(std::size_t start, const OwnTags& own) {
  for (std::size_t message = start; message < bytes.size(); message = end_of(message)) {
    const std::uint8_t* const attributes = bytes.data() + message + empty_update_size;
    for (Reader reader{{attributes, load_big_u16(attributes - 2)}}; !reader.empty();) {
      const auto [flags, type, value] = read_attribute(reader);
      if (type != AttributeType::communities && type != AttributeType::large_communities) continue;
      for (const TagColumn* column : own.columns) {
        const Tag& tag = column->values[own.position];
        if (tag.is_large != (type == AttributeType::large_communities)) continue;
        // From the end, where rules add them.
        const std::size_t size = tag.bytes().size();
        Bytes rest = value;
        while (!rest.empty() && !starts_with(rest.last(size), tag.bytes()))
          rest = rest.first(rest.size() - size);
        if (!rest.empty())
          tags.push_back({static_cast<std::size_t>(rest.last(size).data() - bytes.data()), column});
      }
    }
  }
}

void SharedMessages::append(const SharedMessages& more) {
  const auto shift = static_cast<std::uint32_t>(bytes.size());
  bytes.append(more.bytes.bytes());
  for (const Family family : all_families) {
    for (const std::uint32_t at : more.next_hops[family]) next_hops[family].push_back(shift + at);
  }
  for (const auto [at, column] : more.tags) tags.push_back({shift + at, column});
}

void SharedMessages::copy(std::size_t start, std::size_t end, const Recipients& bank,
                          unsigned position, Buffer& out) const {
  if (start == end) return;
  std::uint8_t* const copy = out.extend(end - start);
  put(bytes.bytes().subspan(start, end - start), copy);
  const auto within = [&](const auto& places, auto offset) {
    return std::span{std::ranges::lower_bound(places, start, {}, offset),
                     std::ranges::lower_bound(places, end, {}, offset)};
  };
  for (const Family family : all_families) {
    if (next_hops[family].empty()) continue;
    // By value, or each write would make the next one load it again.
    if (const std::optional<NextHop> ours = bank[position].profile.next_hop[family]) {
      for (const std::uint32_t at : within(next_hops[family], std::identity{}))
        ours->write_to(copy + (at - start));
    }
  }
  for (const auto [at, column] : within(tags, &TagPlace::at))
    column->values[position].write_to(copy + (at - start));
}

void SharedMessages::clear() {
  bytes.clear();
  for (const Family family : all_families) next_hops[family].clear();
  tags.clear();
}

void SharedRound::add(const SharedMessages& messages, SlotMask recipients) {
  const std::size_t size = messages.bytes.size();
  messages_.append(messages);
  if (pieces_.empty() || pieces_.back().recipients != recipients) pieces_.push_back({recipients});
  pieces_.back().size += size;
  addressed_ |= recipients;
  for (const unsigned position : SetBits{recipients}) sizes_[position] += size;
}

void SharedRound::copy_for(unsigned position, Buffer& out) const {
  // Pieces that follow each other are copied together.
  std::size_t start = 0;
  std::size_t end = 0;
  for (const Piece piece : pieces_) {
    if ((piece.recipients & bit(position)) == 0) {
      messages_.copy(start, end, bank_, position, out);
      start = end + piece.size;
    }
    end += piece.size;
  }
  messages_.copy(start, end, bank_, position, out);
}

void SharedRound::move_for(unsigned position) {
  if ((addressed_ & bit(position)) == 0) return;
  copy_for(position, *bank_[position].out);
  for (Piece& piece : pieces_) piece.recipients &= ~bit(position);
  addressed_ &= ~bit(position);
  sizes_[position] = 0;
}

void SharedRound::end(bool keeps_buffers) {
  constexpr std::size_t most_bytes_kept = 256 << 10;
  if (pieces_.empty()) return;
  messages_.clear();
  pieces_.clear();
  sizes_ = {};
  addressed_ = 0;
  if (!keeps_buffers || messages_.bytes.capacity() > most_bytes_kept) messages_ = {};
  if (!keeps_buffers) pieces_.shrink_to_fit();
}

}  // namespace kestrel
