#include "model/prefixes.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>
#include <utility>

#include "model/fields.hpp"

namespace history {
namespace {

std::size_t encoded_size(unsigned bits) { return 1 + ((bits + 7) / 8); }
bool is_short(Nlri one) { return one.bytes.size() <= sizeof(std::uint64_t); }

ByteView take_prefix(ByteView& run) {
  const std::size_t size = encoded_size(run[0]);
  if (size > run.size()) throw std::runtime_error("a prefix is cut short");
  return std::exchange(run, run.subspan(size)).first(size);
}

std::uint64_t pack(Nlri one) {
  std::uint64_t key = one.bytes[0] | (one.family == Family::ipv6 ? 0x80U : 0U);
  for (std::size_t i = 1; i < one.bytes.size(); ++i) key |= std::uint64_t{one.bytes[i]} << (8 * i);
  return key;
}

}  // namespace

PrefixId Prefixes::add(const std::string& text) {
  const auto slash = text.find('/');
  const bool ipv6 = text.contains(':');
  std::array<std::uint8_t, 17> encoded{};
  if (slash == std::string::npos ||
      inet_pton(ipv6 ? AF_INET6 : AF_INET, text.substr(0, slash).c_str(), &encoded[1]) != 1) {
    throw std::runtime_error("not a prefix: " + text);
  }
  const auto bits = std::stoul(text.substr(slash + 1));
  if (bits > (ipv6 ? 128U : 32U)) throw std::runtime_error("prefix too long: " + text);
  encoded[0] = static_cast<std::uint8_t>(bits);

  const Nlri one{ipv6 ? Family::ipv6 : Family::ipv4,
                 std::span{encoded}.first(encoded_size(encoded[0]))};
  if (const auto known = find(one)) return *known;
  const auto id = static_cast<PrefixId>(entries_.size());
  entries_.push_back({text, one.family, {one.bytes.begin(), one.bytes.end()}});
  packed_.push_back(is_short(one) ? pack(one) : ~std::uint64_t{0});
  (is_short(one) ? short_ids_[pack(one)] : long_ids_[entries_.back().bytes]) = id;
  return id;
}

std::optional<PrefixId> Prefixes::find(Nlri one) const {
  const auto look_up = [](const auto& ids, const auto& key) {
    const auto found = ids.find(key);
    return found == ids.end() ? std::nullopt : std::optional{found->second};
  };
  return is_short(one) ? look_up(short_ids_, pack(one))
                       : look_up(long_ids_, Bytes{one.bytes.begin(), one.bytes.end()});
}

void Prefixes::decode(Nlri run, std::vector<PrefixId>& ids) const {
  for (ByteView rest = run.bytes; !rest.empty();) {
    const Nlri one{run.family, take_prefix(rest)};
    // Prefixes mostly travel in the order of their numbers, which saves a cache miss for each.
    const PrefixId next = ids.empty() ? 0 : ids.back() + 1;
    const bool is_next = is_short(one) && next < packed_.size() && packed_[next] == pack(one);
    const auto id = is_next ? next : find(one);
    if (!id) {
      throw std::runtime_error(
          fmt::format("nobody has the prefix {:02x}", fmt::join(one.bytes, " ")));
    }
    ids.push_back(*id);
  }
}

std::size_t Prefixes::lot_of(ByteView one) const {
  return boost::hash_range(one.begin(), one.end()) % sample_;
}

void Prefixes::sample(unsigned count, PrefixId kept) {
  sample_ = count;
  judged_lot_ = lot_of(entries_[kept].bytes);
  for (const Entry& entry : entries_) judged_.push_back(lot_of(entry.bytes) == judged_lot_);
}

void Prefixes::copy_judged(ByteView run, Bytes& to) const {
  while (!run.empty()) {
    if (const ByteView one = take_prefix(run); lot_of(one) == judged_lot_) append(to, one);
  }
}

}  // namespace history
