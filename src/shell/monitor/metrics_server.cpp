#include "shell/monitor/metrics_server.hpp"

#include <fmt/format.h>

#include "shell/io/memory.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"

namespace kestrel::monitor {
namespace {

constexpr std::size_t most_scrapes = 16;
constexpr std::size_t largest_request = 8 << 10;
constexpr Seconds longest_scrape{10};

FileDescriptor listen_on(const Endpoint& endpoint) {
  const std::string failure = "cannot serve metrics on " + to_string(endpoint);
  FileDescriptor socket = open_tcp_socket(endpoint.address.family());
  if (!socket || !begin_listen(socket, endpoint)) throw_errno(failure.c_str());
  return socket;
}

std::string response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\nAllow: GET\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
}

}  // namespace

MetricsServer::MetricsServer(EventLoop& loop, const Endpoint& endpoint,
                             std::function<std::string()> metrics)
    : loop_{loop},
      endpoint_{endpoint},
      metrics_{std::move(metrics)},
      acceptor_{loop, listen_on(endpoint),
                [this](FileDescriptor socket) { accept(std::move(socket)); }} {}

void MetricsServer::accept(FileDescriptor socket) {
  if (scrapes_.size() == most_scrapes) scrapes_.pop_front();
  const auto scrape = scrapes_.emplace(scrapes_.end());
  scrape->socket = std::move(socket);
  scrape->watch.emplace(loop_, scrape->socket.get(), EPOLLIN, [this, scrape](std::uint32_t) {
    if (!(scrape->response.empty() ? read(*scrape) : write(*scrape))) scrapes_.erase(scrape);
  });
  scrape->deadline.emplace(loop_, [this, scrape] { scrapes_.erase(scrape); });
  scrape->deadline->set(Clock::now() + longest_scrape);
}

bool MetricsServer::read(Scrape& scrape) const {
  std::array<char, largest_request> block;
  const ssize_t count = recv(scrape.socket.get(), block.data(), block.size(), 0);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  scrape.request.append(block.data(), count);
  const std::string_view request = scrape.request;
  if (request.contains("\n\r\n") || request.contains("\n\n")) {
    scrape.response = respond(request);
  } else if (request.size() >= largest_request) {
    scrape.response = response("431 Request Header Fields Too Large", "The limit is 8 KiB.\n");
  } else {
    return true;
  }
  scrape.watch->set_events(EPOLLOUT);
  return write(scrape);
}

bool MetricsServer::write(Scrape& scrape) {
  const std::string_view rest = std::string_view{scrape.response}.substr(scrape.sent);
  const ssize_t count = send(scrape.socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  scrape.sent += count;
  return scrape.sent < scrape.response.size();
}

std::string MetricsServer::respond(std::string_view request) const {
  if (request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?")) {
    std::string answer;
    if (run_if_memory_allows([&] { answer = response("200 OK", metrics_()); })) return answer;
    return response("503 Service Unavailable", "There is not enough memory for it.\n");
  }
  return response(request.starts_with("GET ") ? "404 Not Found" : "405 Method Not Allowed",
                  "Only GET /metrics is served.\n");
}

}  // namespace kestrel::monitor
