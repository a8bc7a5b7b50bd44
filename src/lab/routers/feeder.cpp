#include "lab/routers/feeder.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <map>

#include "core/base/number.hpp"
#include "lab/check/nlri.hpp"
#include "lab/support/bgp.hpp"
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

void add_message(bgp::Message type, Bytes body, Buffer& out) {
  std::fill_n(out.extend(bgp::marker_size), bgp::marker_size, 0xff);
  out.u16(bgp::header_size + body.size());
  out.u8(std::to_underlying(type));
  out.append(body);
}

void add_attribute(bgp::Attribute type, const Buffer& value, Buffer& out) {
  out.u8(bgp::transitive_flag | bgp::long_length_flag |
         (type >= bgp::Attribute::communities ? bgp::optional_flag : 0));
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
  add_message(bgp::Message::keepalive, {}, output_);
  update();
}

void Feeder::write_open() {
  Buffer body;
  body.u8(4);
  body.u16(std::to_underlying(as_trans));
  body.u16(0);  // the hold time
  body.u32(std::to_underlying(feeder_id));
  // One parameter, with the capabilities for IPv4 unicast and for four-byte ASNs.
  body.append(std::to_array<std::uint8_t>({14, 2, 12, 1, 4, 0, 1, 0, 1, 65, 4}));
  body.u32(std::to_underlying(feeder_asn));
  add_message(bgp::Message::open, body.bytes(), output_);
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
  const std::size_t room = bgp::longest_message - bgp::header_size - 4 - attributes.size();
  while (!originations.empty()) {
    Buffer prefixes;
    for (; !originations.empty(); originations = originations.subspan(1)) {
      const Prefix& prefix = scenario.prefixes[scenario.originations[originations[0]].prefix];
      if (prefixes.size() + 1 + bytes_for(prefix.length()) > room) break;
      prefixes.u8(prefix.length());
      prefixes.append(significant_bytes(prefix));
    }
    Buffer body;
    for (const Bytes field : {attributes.empty() ? prefixes.bytes() : Bytes{}, attributes}) {
      body.u16(field.size());
      body.append(field);
    }
    if (!attributes.empty()) body.append(prefixes.bytes());
    add_message(bgp::Message::update, body.bytes(), output_);
  }
}

Buffer Feeder::attributes_of(const Origination& origination) const {
  const Scenario& scenario = conditions_.scenario();
  const auto& tail = scenario.tails[scenario.tail_of[origination.prefix]];
  std::map<bgp::Attribute, Buffer> values;
  values[bgp::Attribute::origin].u8(std::to_underlying(Origin::igp));
  Buffer& path = values[bgp::Attribute::path];
  path.u8(bgp::as_sequence);
  path.u8(tail.size());
  for (const Asn asn : tail) path.u32(std::to_underlying(asn));
  values[bgp::Attribute::next_hop].u32(feeder_address);
  for (const auto community : split(origination.communities)) {
    const Words parts = split(community, ":");
    for (const auto part : parts) {
      const auto number = parse_number<std::uint32_t>(part).value_or(0);
      if (parts.size() == 2) {
        values[bgp::Attribute::communities].u16(number);
      } else {
        values[bgp::Attribute::large_communities].u32(number);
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
