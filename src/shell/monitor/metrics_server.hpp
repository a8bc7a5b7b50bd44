#pragma once

#include <list>
#include <string>

#include "core/base/address.hpp"
#include "shell/io/acceptor.hpp"

namespace kestrel::monitor {

// Answers `GET /metrics` over HTTP, one request a connection.
class MetricsServer {
 public:
  // Throws std::system_error if it cannot listen.
  MetricsServer(EventLoop& loop, const Endpoint& endpoint, std::function<std::string()> metrics);

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }

 private:
  struct Scrape {
    FileDescriptor socket;
    std::optional<EventLoop::Watch> watch;
    std::optional<EventLoop::Timer> deadline;
    std::string request;
    std::string response;
    std::size_t sent = 0;
  };

  void accept(FileDescriptor socket);
  // These return false once the connection is over.
  bool read(Scrape& scrape) const;
  static bool write(Scrape& scrape);

  [[nodiscard]] std::string respond(std::string_view request) const;

  EventLoop& loop_;
  Endpoint endpoint_;
  std::function<std::string()> metrics_;
  Acceptor acceptor_;
  std::list<Scrape> scrapes_;
};

}  // namespace kestrel::monitor
