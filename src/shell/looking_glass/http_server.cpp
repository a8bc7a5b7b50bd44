#include "shell/looking_glass/http_server.hpp"

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "core/base/time.hpp"
#include "shell/io/log.hpp"

namespace kestrel::glass {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t worker_count = 32;  // half of the clients that the daemon's socket takes
constexpr Seconds request_wait{5};
constexpr Seconds write_wait{30};
constexpr std::size_t chunk_size = 64 << 10;

// One request and its answer. A connection that fails throws boost::system::system_error.
class Conversation {
 public:
  explicit Conversation(tcp::acceptor& acceptor) { acceptor.accept(socket_); }

  void run(const HttpHandler& handler) {
    boost::beast::flat_buffer input;
    http::request<http::empty_body> request;
    http::async_read(socket_, input, request,
                     [this](error_code error, std::size_t) { outcome_ = error; });
    complete_within(request_wait);
    response_.version(request.version());
    response_.keep_alive(false);
    response_.set(http::field::content_type, "application/json");
    response_.set("X-Content-Type-Options", "nosniff");
    try {
      if (request.method() != http::verb::get)
        throw HttpError{HttpStatus::not_implemented, "Only GET is served."};
      handler(request.target(), std::bind_front(&Conversation::write, this));
      finish();
    } catch (const boost::system::system_error&) {
      throw;
    } catch (const HttpError& error) {
      fail(error);
    } catch (const std::exception& error) {
      log_line(error.what());
      fail({HttpStatus::unavailable, "The routing daemon is not available."});
    }
  }

 private:
  // Asio's blocking calls have no timeout. An operation that is left over is never run again.
  void complete_within(Seconds limit) {
    outcome_ = asio::error::timed_out;
    context_.restart();
    context_.run_for(limit);
    if (outcome_) throw boost::system::system_error{outcome_};
  }

  // A long answer goes in chunks, so that a client can tell if it is cut short.
  void write(std::string_view text) {
    if (body_.size() >= chunk_size) {
      if (!has_begun_ && response_.version() >= 11) response_.chunked(true);
      send(true);
    }
    body_ += text;
  }

  void finish() {
    body_ += '\n';
    if (!has_begun_) response_.content_length(body_.size());
    send(false);
  }

  // Not in JSON: Alice-LG ignores the status, and would take any object for an empty listing.
  void fail(const HttpError& error) {
    if (has_begun_) return;
    response_.result(std::to_underlying(error.status));
    response_.set(http::field::content_type, "text/plain");
    body_ = error.what();
    finish();
  }

  void send(bool has_more) {
    has_begun_ = true;
    response_.body() = {body_.data(), body_.size(), has_more};
    http::async_write(socket_, serializer_, [this](error_code error, std::size_t) {
      outcome_ = error == http::error::need_buffer ? error_code{} : error;
    });
    complete_within(write_wait);
    body_.clear();
  }

  http::response<http::buffer_body> response_;
  http::response_serializer<http::buffer_body> serializer_{response_};
  std::string body_;  // not yet sent
  bool has_begun_ = false;
  error_code outcome_;
  asio::io_context context_{1};
  tcp::socket socket_{context_};
};

void work(tcp::acceptor& acceptor, const HttpHandler& handler) {
  while (true) {
    try {
      Conversation{acceptor}.run(handler);
    } catch (const boost::system::system_error&) {
      continue;  // the client has gone, has stalled, or does not speak HTTP
    }
  }
}

}  // namespace

void serve_http(const Endpoint& endpoint, const HttpHandler& handler) {
  asio::io_context context;
  std::optional<tcp::acceptor> acceptor;
  try {
    acceptor.emplace(
        context, tcp::endpoint{asio::ip::make_address(to_string(endpoint.address)), endpoint.port});
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error{"cannot listen on " + to_string(endpoint) + ": " +
                             error.code().message()};
  }
  log_line("listening on " + to_string(endpoint));
  std::array<std::jthread, worker_count> workers;
  for (std::jthread& worker : workers) worker = std::jthread{[&] { work(*acceptor, handler); }};
}

}  // namespace kestrel::glass
