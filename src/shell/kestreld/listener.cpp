#include "shell/kestreld/listener.hpp"

#include <fmt/format.h>
#include <linux/filter.h>

#include <ranges>

#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"
#include "shell/io/tcp_ao.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {
namespace {

// ListenerLayout::socket_for() in classic BPF, which needs no privilege.
std::vector<sock_filter> steering_program(const std::vector<ListenerLayout::Span>& spans) {
  const Family family = spans.front().first.family();
  const auto source = static_cast<std::uint32_t>(SKF_NET_OFF + (family == Family::ipv4 ? 12 : 8));
  const std::uint32_t words = address_bits(family) / 32;
  std::vector<sock_filter> program;
  const auto add = [&](std::uint16_t code, std::uint32_t operand, std::uint8_t skip_if_true = 0,
                       std::uint8_t skip_if_false = 0) {
    program.push_back({code, skip_if_true, skip_if_false, operand});
  };
  for (std::uint32_t word = 0; word < words; ++word) {
    add(BPF_LD | BPF_ABS, source + 4 * word);
    add(BPF_ST, word);
  }
  for (const auto& [first, socket] : spans | std::views::reverse) {
    Reader reader{first.bytes()};
    for (std::uint32_t word = 0; word + 1 < words; ++word) {
      const std::uint32_t value = reader.u32();
      const std::uint32_t to_return = 3 * (words - 1 - word);
      add(BPF_LD | BPF_MEM, word);
      add(BPF_JMP | BPF_JGT, value, to_return, 0);
      add(BPF_JMP | BPF_JEQ, value, 0, to_return);  // from here, that is just past it
    }
    add(BPF_LD | BPF_MEM, words - 1);
    add(BPF_JMP | BPF_JGE, reader.u32(), 0, 1);
    add(BPF_RET, socket);
  }
  add(BPF_RET, 0);
  return program;
}

void steer_calls(int socket, const std::vector<ListenerLayout::Span>& spans) {
  std::vector<sock_filter> program = steering_program(spans);
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  if (!set_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, filter))
    throw_errno("SO_ATTACH_REUSEPORT_CBPF");
}

void allow_sharing(int socket) { set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1); }

// Without TCP-AO in the kernel, others can still call, and TcpHost::adopt() turns these away.
void demand(int socket, const Prefix& callers, const ListenerLayout::Secret& secret) {
  if (!secret.password.empty()) set_password(socket, callers, secret.password);
  for (const TcpKey& key : secret.keys) {
    if (tcp_ao::is_supported()) tcp_ao::add_key(socket, callers, key);
  }
}

// Passwords go last, since nothing later can tell that a call came without one. Keys go first,
// since Linux removes them quickly only while it listens, and TcpHost::adopt() checks for them.
void stop_listening(int socket, const ListenerLayout::Secrets& secrets) {
  for (const auto& [callers, secret] : secrets) {
    for (const TcpKey& key : secret.keys) tcp_ao::remove_from_listener(socket, callers, key);
  }
  shutdown(socket, SHUT_RD);  // which clears the segment size
  for (const auto& [callers, secret] : secrets) {
    if (!secret.password.empty()) set_password(socket, callers, {});
  }
}

}  // namespace

Listener::Listener(EventLoop& loop, const Endpoint& endpoint, unsigned link,
                   const ListenerLayout& layout, Acceptor::Handler on_accepted)
    : loop_{loop},
      endpoint_{endpoint},
      link_{link},
      on_accepted_{std::move(on_accepted)},
      first_secrets_{layout.sockets.front().secrets} {
  complete(layout);
}

void Listener::change_to(const ListenerLayout& layout) {
  if (layout == layout_) return;
  layout_ = {};
  sockets_.erase(std::next(sockets_.begin()), sockets_.end());
  const int first = sockets_.front().descriptor();
  const ListenerLayout::Socket& terms = layout.sockets.front();
  checked(listen(first, SOMAXCONN), "listen");  // a failed change may have left it closed
  stop_listening(first, std::exchange(first_secrets_, terms.secrets));
  for (const auto& [callers, secret] : terms.secrets) demand(first, callers, secret);
  set_segment_size(first, terms.segment_size);
  checked(listen(first, SOMAXCONN), "listen");
  complete(layout);
}

void Listener::share_port() { allow_sharing(sockets_.front().descriptor()); }

// Linux numbers a port's sockets in the order in which they begin to listen.
void Listener::complete(const ListenerLayout& layout) {
  while (sockets_.size() < layout.sockets.size()) add_socket(layout.sockets[sockets_.size()]);
  if (!layout.spans.empty()) steer_calls(sockets_.front().descriptor(), layout.spans);
  layout_ = layout;
}

void Listener::add_socket(const ListenerLayout::Socket& terms) {
  FileDescriptor socket = open_bgp_socket(endpoint_.address.family());
  if (!sockets_.empty()) share_port();
  if (!sockets_.empty() || link_ != 0) allow_sharing(socket.get());
  if (link_ != 0 && !set_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, link_))
    throw_errno("SO_BINDTOIFINDEX");
  set_segment_size(socket.get(), terms.segment_size);
  // Before listening, so that no unsigned connection can slip in.
  for (const auto& [callers, secret] : terms.secrets) demand(socket.get(), callers, secret);
  if (!begin_listen(socket, endpoint_)) {
    const int error = errno;
    const char* hint = error == EACCES ? " (a port below 1024 needs CAP_NET_BIND_SERVICE)" : "";
    throw std::system_error{error, std::generic_category(),
                            fmt::format("cannot listen on {}{}", to_string(endpoint_), hint)};
  }
  sockets_.emplace_back(loop_, std::move(socket),
                        std::bind_front(&Listener::accepted, this, sockets_.size()));
}

// Until the filter is in place, a call can reach a socket that does not ask for its password.
void Listener::accepted(std::size_t socket, FileDescriptor connection) const {
  SocketAddress caller;
  if (layout_.spans.empty() || (getpeername(connection.get(), caller.get(), &caller.size) == 0 &&
                                layout_.socket_for(caller.endpoint().address) == socket)) {
    on_accepted_(std::move(connection));
  }
}

}  // namespace kestrel
