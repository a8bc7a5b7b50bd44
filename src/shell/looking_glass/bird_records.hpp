#pragma once

#include "shell/looking_glass/daemon_view.hpp"

// The daemon's records in BIRD's terms, on which the two APIs nearly agree.

namespace kestrel::glass {

enum class Api : std::uint8_t { birdwatcher, birds_eye };

// The first has both families.
inline constexpr std::array<std::string_view, 3> table_names{"master", "master4", "master6"};
// The middle field of the large community that says why a route was rejected.
inline constexpr std::uint32_t reason_function = 1101;

// Narrows a listing to one of those tables. Throws HttpError for any other name.
Words in_table(std::string_view table, Words listing);

Json status_of(const Sessions& sessions, Api api);
// BIRD calls a session a protocol.
Json protocol_of(const Sessions& sessions, const Json& neighbor, Api api);
Json protocols_of(const Sessions& sessions, Api api);
// In RFC 3339's form.
std::string time_in(Seconds from_now);

// Turns the lines of a listing into the elements of a JSON array.
class RouteWriter {
 public:
  RouteWriter(const Sessions& sessions, Api api, Write write)
      : sessions_{sessions}, api_{api}, write_{std::move(write)} {}

  void add(std::string_view line);
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  void translate(const Json& route);

  const Sessions& sessions_;
  Api api_;
  Write write_;
  std::size_t count_ = 0;
  // What follows the prefix, in the last line and in its element. Most lines repeat it.
  std::string line_tail_;
  std::string element_tail_;
};

}  // namespace kestrel::glass
