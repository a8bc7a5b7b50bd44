#include "model/bgp.hpp"

#include <algorithm>
#include <ranges>

namespace history {
namespace {

constexpr std::uint64_t classic_marker = ~std::uint64_t{0};
constexpr std::uint8_t as_sequence = 2;
constexpr std::uint8_t transitive = 0x40;
constexpr std::uint8_t long_length = 0x10;
enum Attribute : std::uint8_t {
  origin = 1,
  as_path = 2,
  next_hop_address = 3,
  local_pref = 5,
  communities = 8,
  mp_reach = 14,
  mp_unreach = 15,
  large_communities = 32,
  only_to_customer = 35
};

class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_{bytes} {}
  [[nodiscard]] bool done() const { return rest_.empty(); }
  ByteView rest() { return take(rest_.size()); }
  ByteView take(std::size_t size) {
    if (size > rest_.size()) throw std::runtime_error("a field overruns its container");
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }
  std::uint32_t big(std::size_t size) { return fold(take(size)); }
  std::uint32_t little(std::size_t size) { return fold(take(size) | std::views::reverse); }

 private:
  static std::uint32_t fold(auto bytes) {
    std::uint32_t value = 0;
    for (const std::uint8_t byte : bytes) value = (value << 8U) | byte;
    return value;
  }
  ByteView rest_;
};

void put_little(Bytes& out, std::size_t value, std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) out.push_back(static_cast<std::uint8_t>(value >> (8 * i)));
}

void put_big(Bytes& out, std::size_t value, std::size_t size) {
  put_little(out, value, size);
  std::ranges::reverse(std::span{out}.last(size));
}

void append(Bytes& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

Bytes encode_prefixes(const std::vector<PrefixId>& ids, Family family, const Prefixes& prefixes) {
  Bytes out;
  for (const PrefixId id : ids) {
    if (const Nlri one = prefixes.nlri(id); one.family == family) append(out, one.bytes);
  }
  return out;
}

void read_path(Reader value, Path& path) {
  while (!value.done()) {
    if (value.big(1) != as_sequence) throw std::runtime_error("a path segment is no sequence");
    for (auto count = value.big(1); count > 0; --count) path.push_back(value.big(4));
  }
}

std::optional<std::uint32_t> mapped_address(Reader address) {
  if (address.big(4) != 0 || address.big(4) != 0 || address.big(4) != 0xffff) return std::nullopt;
  return address.big(4);
}

void read_attribute(std::uint32_t type, Reader value, const Prefixes& prefixes, Update& update) {
  if (type == as_path) read_path(value, update.path);
  if (type == next_hop_address) update.next_hop = value.big(4);
  if (type == local_pref) update.preference = value.big(4);
  if (type == only_to_customer) update.only_to_customer = value.big(4);
  while (type == communities && !value.done()) {
    update.communities.push_back({value.big(2), value.big(2), classic_marker});
  }
  while (type == large_communities && !value.done()) {
    update.communities.push_back({value.big(4), value.big(4), value.big(4)});
  }
  if (type != mp_reach && type != mp_unreach) return;
  const Family family = value.big(2) == 1 ? Family::ipv4 : Family::ipv6;
  value.take(1);
  if (type == mp_reach) {
    const auto mapped = mapped_address(Reader{value.take(value.big(1))});
    if (mapped) update.next_hop = mapped;
    value.take(1);  // reserved
  }
  prefixes.decode({family, value.rest()}, type == mp_reach ? update.announced : update.withdrawn);
}

}  // namespace

Community parse_community(const std::string& text) {
  Community community{0, 0, classic_marker};
  std::size_t index = 0;
  for (const auto part : std::views::split(text, ':')) {
    community.at(index++) = std::stoul(std::string{part.begin(), part.end()});
  }
  return community;
}

ByteView take_message(ByteView& stream) {
  if (stream.size() < header_size) return {};
  const std::size_t size = Reader{stream.subspan(16)}.big(2);
  if (size < header_size) throw std::runtime_error("a message is shorter than its header");
  if (size > stream.size()) return {};
  return std::exchange(stream, stream.subspan(size)).first(size);
}

Update decode_update(ByteView message, const Prefixes& prefixes) {
  Update update;
  Reader body{message.subspan(header_size)};
  prefixes.decode({Family::ipv4, body.take(body.big(2))}, update.withdrawn);
  for (Reader attributes{body.take(body.big(2))}; !attributes.done();) {
    const auto flags = attributes.big(1);
    const auto type = attributes.big(1);
    const auto size = attributes.big((flags & long_length) != 0 ? 2 : 1);
    read_attribute(type, Reader{attributes.take(size)}, prefixes, update);
  }
  if (!body.done() && !update.next_hop) throw std::runtime_error("a route has no next hop");
  prefixes.decode({Family::ipv4, body.rest()}, update.announced);
  return update;
}

Bytes encode_update(const Update& update, const Prefixes& prefixes, std::uint32_t next_hop) {
  Bytes attributes;
  if (!update.announced.empty()) {
    append(attributes, Bytes{transitive, origin, 1, 0, transitive, as_path});
    put_big(attributes, 2 + (4 * update.path.size()), 1);
    attributes.push_back(as_sequence);
    put_big(attributes, update.path.size(), 1);
    for (const Asn asn : update.path) put_big(attributes, asn, 4);
    append(attributes, Bytes{transitive, next_hop_address, 4});
    put_big(attributes, next_hop, 4);
  }
  Bytes body;
  for (const Bytes& part :
       {encode_prefixes(update.withdrawn, Family::ipv4, prefixes), attributes}) {
    put_big(body, part.size(), 2);
    append(body, part);
  }
  append(body, encode_prefixes(update.announced, Family::ipv4, prefixes));

  Bytes message(16, 0xff);
  put_big(message, header_size + body.size(), 2);
  message.push_back(std::to_underlying(MessageType::update));
  append(message, body);
  return message;
}

std::vector<TableGroup> decode_table(ByteView dump, const Prefixes& prefixes) {
  std::vector<TableGroup> groups;
  for (Reader reader{dump}; !reader.done();) {
    const Family family = reader.little(2) == 4 ? Family::ipv4 : Family::ipv6;
    const auto length = reader.little(2);
    TableGroup& group = groups.emplace_back(TableGroup{.learned_from = reader.little(4)});
    const auto size = reader.little(4);
    for (std::uint32_t i = 0; i < length; ++i) group.path.push_back(reader.little(4));
    prefixes.decode({family, reader.take(size)}, group.prefixes);
  }
  return groups;
}

Bytes encode_table(const std::vector<TableGroup>& groups, const Prefixes& prefixes) {
  Bytes dump;
  for (const TableGroup& group : groups) {
    for (const Family family : {Family::ipv4, Family::ipv6}) {
      const Bytes run = encode_prefixes(group.prefixes, family, prefixes);
      put_little(dump, std::to_underlying(family), 2);
      put_little(dump, group.path.size(), 2);
      put_little(dump, group.learned_from, 4);
      put_little(dump, run.size(), 4);
      for (const Asn asn : group.path) put_little(dump, asn, 4);
      append(dump, run);
    }
  }
  return dump;
}

}  // namespace history
