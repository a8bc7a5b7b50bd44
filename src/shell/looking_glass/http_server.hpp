#pragma once

#include <functional>
#include <stdexcept>
#include <string_view>

#include "core/base/address.hpp"

namespace kestrel::glass {

enum class HttpStatus : std::uint16_t {
  bad_request = 400,
  forbidden = 403,
  not_found = 404,
  not_implemented = 501,
  unavailable = 503,
};

// The only kind of error whose text a client is shown.
class HttpError : public std::runtime_error {
 public:
  HttpError(HttpStatus code, const char* text) : std::runtime_error{text}, status{code} {}

  HttpStatus status;
};

// Takes the next part of a JSON answer.
using Write = std::function<void(std::string_view)>;
// Several threads call it at once.
using HttpHandler = std::function<void(std::string_view target, const Write&)>;

// Answers GET requests for ever. Throws if it cannot listen.
void serve_http(const Endpoint& endpoint, const HttpHandler& handler);

}  // namespace kestrel::glass
