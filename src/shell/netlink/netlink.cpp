#include "shell/netlink/netlink.hpp"

#include <linux/rtnetlink.h>

#include <array>
#include <atomic>
#include <cstring>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"
#include "shell/netlink/lock_waits.hpp"

namespace kestrel::kernel {
namespace {

// Listings come in 32 KiB, but one link's alternative names alone may take 64.
constexpr std::size_t largest_datagram = 128 << 10;
// Few enough that the socket's default buffer holds a refusal for every one of them.
constexpr unsigned requests_per_send = 128;

int error_in(const nlmsghdr& message) {
  int error = 0;  // leads both NLMSG_ERROR and NLMSG_DONE
  std::memcpy(&error, mnl_nlmsg_get_payload(&message), sizeof(error));
  return -error;
}

// A kernel without IPv6 answers with the routes of every family.
MessageHandler only_routes_of(Family family, const MessageHandler& handler) {
  return [&handler, domain = socket_domain(family)](const nlmsghdr& message) {
    if (static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message))->rtm_family == domain)
      handler(message);
  };
}

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): a signal's handler reads them
std::atomic<int> calls_under_way;
std::atomic<Duration::rep> time_waited;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

ssize_t timed(const auto& call) {
  constexpr Duration longest_work = Milliseconds{100};  // a listing comes in far shorter parts
  const Instant began = Clock::now();
  ++calls_under_way;
  const ssize_t result = call();
  if (const Duration spent = Clock::now() - began; spent > longest_work)
    time_waited += spent.count();
  --calls_under_way;
  return result;
}

}  // namespace

bool is_any_thread_in_netlink() { return calls_under_way > 0; }

Duration time_waited_for_lock() { return Duration{time_waited}; }

Netlink::Netlink(int bus) : socket_{mnl_socket_open2(bus, SOCK_CLOEXEC), mnl_socket_close} {
  checked(socket_ ? mnl_socket_bind(socket_.get(), 0, MNL_SOCKET_AUTOPID) : -1, "netlink socket");
  set_option(descriptor(), SOL_NETLINK, NETLINK_CAP_ACK, 1);
}

void Netlink::subscribe(int group) {
  checked(mnl_socket_setsockopt(socket_.get(), NETLINK_ADD_MEMBERSHIP, &group, sizeof(group)),
          "netlink subscription");
}

void* Netlink::start(std::uint16_t type, std::uint16_t flags, std::size_t header_size) {
  request_at_ = pending_.size();
  extend(sizeof(nlmsghdr) + header_size);
  request().nlmsg_type = type;
  request().nlmsg_flags = NLM_F_REQUEST | flags;
  return mnl_nlmsg_get_payload(&request());
}

// Every byte of a request comes from here, so none can lack room.
std::uint8_t* Netlink::extend(std::size_t size) {
  std::uint8_t* room = pending_.extend(NLMSG_ALIGN(size));
  std::memset(room, 0, NLMSG_ALIGN(size));
  request().nlmsg_len = pending_.size() - request_at_;
  return room;
}

void Netlink::put(std::uint16_t type, Bytes value) {
  const nlattr header{static_cast<std::uint16_t>(sizeof(nlattr) + value.size()), type};
  std::uint8_t* room = extend(sizeof(header) + value.size());
  std::memcpy(room, &header, sizeof(header));
  std::ranges::copy(value, room + sizeof(header));
}

std::size_t Netlink::begin_nest(std::uint16_t type) {
  put(type | NLA_F_NESTED, Bytes{});
  return pending_.size() - sizeof(nlattr);
}

void Netlink::end_nest(std::size_t nest) {
  reinterpret_cast<nlattr*>(pending_.data() + nest)->nla_len = pending_.size() - nest;
}

void Netlink::finish(std::uint32_t tag) {
  request().nlmsg_seq = tag;
  if (++pending_count_ == requests_per_send) send();
}

std::vector<Refusal> Netlink::commit() {
  if (pending_count_ > 0) send();
  return std::exchange(refusals_, {});
}

void Netlink::transmit() {
  const ssize_t sent =
      timed([this] { return mnl_socket_sendto(socket_.get(), pending_.data(), pending_.size()); });
  pending_.clear();
  pending_count_ = 0;
  checked(sent, "netlink send");
}

// The kernel works through requests before the call returns, and answers only those that it
// refuses. So an empty socket acknowledges all the others.
void Netlink::send() {
  transmit();
  const MessageHandler note_refusal = [this](const nlmsghdr& message) {
    if (message.nlmsg_type == NLMSG_ERROR)
      refusals_.push_back({message.nlmsg_seq, error_in(message)});
  };
  for (Read result{}; (result = read(note_refusal)) != Read::nothing;) {
    if (result == Read::overrun) throw_errno("netlink answers");
  }
}

void Netlink::ask(const MessageHandler& answer) {
  transmit();
  read([&](const nlmsghdr& message) {
    if (message.nlmsg_type != NLMSG_ERROR) answer(message);
  });
}

bool Netlink::dump(std::uint16_t type, std::size_t header_size, const MessageHandler& handler,
                   std::uint8_t family) {
  static_cast<rtgenmsg*>(start(type, NLM_F_DUMP, header_size))->rtgen_family = family;
  // Linux flags a listing of nexthops if any program changes one meanwhile, which may never cease.
  // But it goes by id since 5.13, and so misses none that stays.
  return list(handler) || type == RTM_GETNEXTHOP;
}

bool Netlink::list(const MessageHandler& handler) {
  transmit();
  bool done = false;
  bool consistent = true;
  const MessageHandler sort = [&](const nlmsghdr& message) {
    if ((message.nlmsg_flags & NLM_F_DUMP_INTR) != 0) consistent = false;
    done = message.nlmsg_type == NLMSG_DONE || message.nlmsg_type == NLMSG_ERROR;
    if (!done) {
      handler(message);
    } else if (const int error = error_in(message); error != 0) {
      throw std::system_error{error, std::generic_category(), "netlink dump"};
    }
  };
  while (!done) read(sort, 0);
  return consistent;
}

// A listing of all families holds the kernel's routing lock, and so slows our writes fiftyfold.
bool Netlink::dump_routes(Family family, const MessageHandler& handler) {
  return dump(RTM_GETROUTE, sizeof(rtmsg), only_routes_of(family, handler), socket_domain(family));
}

bool Netlink::dump_routes_of(std::uint8_t protocol, Family family, const MessageHandler& handler) {
  set_option(descriptor(), SOL_NETLINK, NETLINK_GET_STRICT_CHK, 1);
  start<rtmsg>(RTM_GETROUTE, NLM_F_DUMP) = {
      .rtm_family = static_cast<std::uint8_t>(socket_domain(family)), .rtm_protocol = protocol};
  return list(only_routes_of(family, handler));
}

// NOLINTNEXTLINE(readability-make-member-function-const): it consumes the socket's input
Netlink::Read Netlink::read(const MessageHandler& handler, int flags) {
  // Zeroing it would cost more than the read.
  alignas(nlmsghdr) std::array<std::uint8_t, largest_datagram> buffer;
  int left = static_cast<int>(
      timed([&] { return recv(descriptor(), buffer.data(), buffer.size(), flags); }));
  if (left < 0 && (errno == EAGAIN || errno == EINTR)) return Read::nothing;
  if (left < 0 && errno == ENOBUFS) return Read::overrun;
  checked(left, "netlink receive");
  const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
  for (; mnl_nlmsg_ok(message, left); message = mnl_nlmsg_next(message, &left)) handler(*message);
  return Read::messages;
}

}  // namespace kestrel::kernel
