#include "shell/control/socket/client.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

namespace kestrel::control {
namespace {

// The frames with which the daemon's end answers a request.
std::string reply_of(const Handler& handler) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
  const FileDescriptor caller{ends[1]};
  constexpr std::string_view request = "{\"words\":[\"show\"],\"json\":true}\n";
  send(caller.get(), request.data(), request.size(), 0);

  EventLoop loop;
  bool is_finished = false;
  const Client client{loop, FileDescriptor{ends[0]}, handler, [&](Client&) { is_finished = true; }};
  while (!is_finished) loop.run_once(never);

  std::string reply(4096, '\0');
  reply.resize(std::max<ssize_t>(recv(caller.get(), reply.data(), reply.size(), 0), 0));
  return reply;
}

std::string misworded() { return nlohmann::json(nullptr).get<std::string>(); }

auto is_one_failure() {
  return testing::AllOf(testing::StartsWith("E"), testing::HasSubstr("json.exception.type_error"),
                        testing::Not(testing::HasSubstr("half")));
}

TEST(AControlClient, FailsARequestWhoseAnswerCannotBeWorded) {
  EXPECT_THAT(reply_of([](Request&) { return answer_with(misworded()); }), is_one_failure());
}

TEST(AControlClient, DropsASliceThatFailsHalfway) {
  const auto slice = [](std::string& out, Instant) {
    out += "half";
    out += misworded();
    return finished;
  };
  EXPECT_THAT(reply_of([&](Request&) { return Answer{slice}; }), is_one_failure());
}

}  // namespace
}  // namespace kestrel::control
