#include "lab/routers/feeder.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <map>

#include "core/base/number.hpp"
#include "lab/check/nlri.hpp"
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
  output_.append(bgp::open_message(std::to_underlying(feeder_asn), std::to_underlying(feeder_id),
                                   {.ipv4 = true}, 0));
  output_.append(bgp::keepalive_message());
  update();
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
    write_updates(fresh, attributes_of(conditions_.scenario().originations[fresh[0]]));
  }
  write_updates(gone, {});
  transfer();
}

// Without attributes, it withdraws them.
void Feeder::write_updates(Originations originations, Bytes attributes) {
  const Scenario& scenario = conditions_.scenario();
  const std::size_t room = bgp::max_message_size - bgp::header_size - 4 - attributes.size();
  while (!originations.empty()) {
    Buffer prefixes;
    for (; !originations.empty(); originations = originations.subspan(1)) {
      const Prefix& prefix = scenario.prefixes[scenario.originations[originations[0]].prefix];
      if (prefixes.size() + 1 + bytes_for(prefix.length()) > room) break;
      prefixes.u8(prefix.length());
      prefixes.append(significant_bytes(prefix));
    }
    bgp::Stream update;
    attributes.empty() ? bgp::append_update(update, prefixes.bytes(), {}, {})
                       : bgp::append_update(update, {}, attributes, prefixes.bytes());
    output_.append(update);
  }
}

bgp::Stream Feeder::attributes_of(const Origination& origination) const {
  const Scenario& scenario = conditions_.scenario();
  bgp::Route route;
  for (const Asn asn : scenario.tails[scenario.tail_of[origination.prefix]])
    route.path.push_back(std::to_underlying(asn));
  for (const auto community : split(origination.communities)) {
    const Words parts = split(community, ":");
    const auto part = [&](std::size_t at) {
      return parse_number<std::uint32_t>(parts.at(at)).value_or(0);
    };
    if (parts.size() == 2) {
      route.communities.push_back(part(0) << 16U | part(1));
    } else {
      route.large_communities.push_back({part(0), part(1), part(2)});
    }
  }
  return bgp::encode_attributes(route, Address::ipv4(feeder_address));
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
