#include "shell/kestrelctl/conversation.hpp"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "core/base/file_descriptor.hpp"
#include "shell/control/socket/protocol.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/socket_path.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::ctl {
namespace {

using control::FrameKind;

FileDescriptor connect_to(const Command& command) {
  FileDescriptor socket{checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  const timeval patience{.tv_sec = command.patience.count()};
  set_option(socket.get(), SOL_SOCKET, SO_RCVTIMEO, patience);
  set_option(socket.get(), SOL_SOCKET, SO_SNDTIMEO, patience);
  if (SocketPath{command.socket}.connect(socket.get())) return socket;
  const int error = errno;
  throw std::runtime_error{fmt::format(
      "cannot reach kestreld at {}: {} ({})", command.socket.native(), error_text(error),
      error == EACCES ? "only the socket's owner and group may use it"
                      : "is it running, and is that its router.control?")};
}

// A daemon that refuses the request stops reading it, and says why in its answer.
void send_all(int socket, std::string_view rest) {
  while (!rest.empty()) {
    const ssize_t count = send(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return;
    rest.remove_prefix(std::max<ssize_t>(count, 0));
  }
}

void send_request(int socket, const Command& command) {
  using nlohmann::json;
  json request{{"words", command.words}, {"json", command.json}};
  if (command.input) request["input"] = command.input->size();
  send_all(socket, request.dump(-1, ' ', false, json::error_handler_t::replace) + '\n');
  if (command.input) send_all(socket, *command.input);
}

void receive(int socket, std::size_t size, std::string& bytes) {
  bytes.resize(size);
  for (std::size_t done = 0; done < size;) {
    const ssize_t count = recv(socket, &bytes[done], size - done, 0);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 && errno == EAGAIN) throw std::runtime_error{"kestreld is not answering"};
    if (count <= 0) throw std::runtime_error{"the output was cut short: kestreld hung up"};
    done += count;
  }
}

}  // namespace

void write_all(int output, std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(
        checked(write(output, bytes.data(), bytes.size()), "cannot write the output"));
  }
}

void converse(const Command& command, int output) {
  converse(command, std::bind_front(write_all, output));
}

void converse(const Command& command, const std::function<void(std::string_view)>& take) {
  const FileDescriptor socket = connect_to(command);
  send_request(socket.get(), command);
  std::string header;
  std::string payload;
  while (true) {
    receive(socket.get(), control::frame_header_size, header);
    const auto kind = static_cast<FrameKind>(header[0]);
    if (kind == FrameKind::success) return;
    if (kind != FrameKind::output && kind != FrameKind::failure) {
      throw std::runtime_error{command.socket.native() + " is not kestreld's control socket"};
    }
    receive(socket.get(),
            boost::endian::load_little_u32(reinterpret_cast<const std::uint8_t*>(&header[1])),
            payload);
    if (kind == FrameKind::failure) throw Refusal{payload};
    take(payload);
  }
}

}  // namespace kestrel::ctl
