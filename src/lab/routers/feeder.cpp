#include "lab/routers/feeder.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <map>

#include "core/base/number.hpp"
#include "core/wire/attribute_types.hpp"
#include "core/wire/message.hpp"
#include "core/wire/nlri.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"

namespace kestrel::lab {
namespace {

// Not 127.0.0.1, from which routers dial, and which they would refuse as a next hop.
constexpr std::uint32_t feeder_address = 0x7f0000fe;

FileDescriptor listen_on_any_port() {
  FileDescriptor listener = open_tcp_socket(Family::ipv4);
  if (!listener || !begin_listen(listener, {Address::ipv4(feeder_address), 0})) {
    refuse("a feeder cannot listen: {}", error_text());
  }
  return listener;
}

void add_attribute(AttributeType type, const Buffer& value, Buffer& out) {
  constexpr std::uint8_t transitive_with_long_length = 0x50;
  constexpr std::uint8_t optional = 0x80;
  out.u8(transitive_with_long_length | (type >= AttributeType::communities ? optional : 0));
  out.u8(std::to_underlying(type));
  out.u16(value.size());
  out.append(value.bytes());
}

}  // namespace

Feeder::Feeder(EventLoop& loop, const Conditions& conditions, MemberIndex member)
    : loop_{loop},
      conditions_{conditions},
      acceptor_{loop, listen_on_any_port(), std::bind_front(&Feeder::start, this)} {
  const Scenario& scenario = conditions.scenario();
  std::map<std::pair<TailIndex, std::string_view>, std::vector<OriginationIndex>> sets;
  for (const OriginationIndex index : scenario.members[member].originations) {
    const Origination& origination = scenario.originations[index];
    if (!scenario.is_fed(origination)) continue;
    sets[{scenario.tail_of[origination.prefix], origination.communities}].push_back(index);
    is_announced_.push_back(false);
  }
  for (auto& [attributes, set] : sets) sets_.push_back(std::move(set));
}

Endpoint Feeder::endpoint() const {
  SocketAddress address;
  checked(getsockname(acceptor_.descriptor(), address.get(), &address.size), "getsockname");
  return address.endpoint();
}

void Feeder::start(FileDescriptor connection) {
  watch_.reset();
  connection_ = std::move(connection);
  set_option(connection_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  watch_.emplace(loop_, connection_.get(), EPOLLIN | EPOLLOUT | EPOLLET,
                 [this](std::uint32_t) { transfer(); });
  is_announced_.assign(is_announced_.size(), false);
  output_.clear();
  write_open();
  encode_keepalive(output_);
  update();
}

void Feeder::write_open() {
  const std::size_t start = begin_message(MessageType::open, output_);
  output_.u8(4);
  output_.u16(std::to_underlying(as_trans));
  output_.u16(0);  // the hold time
  output_.u32(std::to_underlying(feeder_id));
  // One parameter, with the capabilities for IPv4 unicast and for four-byte ASNs.
  output_.append(std::to_array<std::uint8_t>({14, 2, 12, 1, 4, 0, 1, 0, 1, 65, 4}));
  output_.u32(std::to_underlying(feeder_asn));
  finish_message(start, output_);
}

void Feeder::update() {
  if (!connection_) return;
  std::vector<OriginationIndex> gone;
  std::vector<OriginationIndex> fresh;
  auto is_announced = is_announced_.begin();
  for (const auto& set : sets_) {
    fresh.clear();
    for (const OriginationIndex index : set) {
      const bool is_wanted = !conditions_.is_withdrawn(index);
      if (is_wanted != *is_announced) (is_wanted ? fresh : gone).push_back(index);
      *is_announced++ = is_wanted;
    }
    if (fresh.empty()) continue;
    write_updates(fresh, attributes_of(conditions_.scenario().originations[fresh[0]]).bytes());
  }
  write_updates(gone, {});
  transfer();
}

// Without attributes, it withdraws them.
void Feeder::write_updates(Originations originations, Bytes attributes) {
  const Scenario& scenario = conditions_.scenario();
  Buffer all;
  for (const OriginationIndex index : originations) {
    encode(scenario.prefixes[scenario.originations[index].prefix], all);
  }
  for (Bytes rest = all.bytes(); !rest.empty();) {
    const Bytes prefixes =
        leading_prefixes(rest, classic_message_limit - header_size - 4 - attributes.size());
    rest = rest.subspan(prefixes.size());
    const std::size_t start = begin_message(MessageType::update, output_);
    for (const Bytes field : {attributes.empty() ? prefixes : Bytes{}, attributes}) {
      output_.u16(field.size());
      output_.append(field);
    }
    if (!attributes.empty()) output_.append(prefixes);
    finish_message(start, output_);
  }
}

Buffer Feeder::attributes_of(const Origination& origination) const {
  constexpr std::uint8_t as_sequence = 2;
  const Scenario& scenario = conditions_.scenario();
  const auto& tail = scenario.tails[scenario.tail_of[origination.prefix]];
  std::map<AttributeType, Buffer> values;
  values[AttributeType::origin].u8(std::to_underlying(Origin::igp));
  Buffer& path = values[AttributeType::as_path];
  path.u8(as_sequence);
  path.u8(tail.size());
  for (const Asn asn : tail) path.u32(std::to_underlying(asn));
  values[AttributeType::next_hop].u32(feeder_address);
  for (const auto community : split(origination.communities)) {
    const Words parts = split(community, ":");
    for (const auto part : parts) {
      const auto number = parse_number<std::uint32_t>(part).value_or(0);
      if (parts.size() == 2) {
        values[AttributeType::communities].u16(number);
      } else {
        values[AttributeType::large_communities].u32(number);
      }
    }
  }
  Buffer attributes;
  for (const auto& [type, value] : values) add_attribute(type, value, attributes);
  return attributes;
}

void Feeder::transfer() {
  const auto sent = send(connection_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (sent > 0) output_.drop_front(sent);
  if (output_.empty()) output_ = {};
  ssize_t discarded = 1;
  while (discarded > 0) discarded = recv(connection_.get(), nullptr, 1 << 20, MSG_TRUNC);
  if (discarded < 0 && errno == EAGAIN) return;
  watch_.reset();
  connection_ = {};
}

}  // namespace kestrel::lab
