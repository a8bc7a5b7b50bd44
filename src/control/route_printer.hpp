#pragma once

#include <fmt/format.h>

#include <string>

#include "table/table.hpp"

namespace kestrel::control {

// One route, for any number of prefixes.
struct ShownRoute {
  const Attributes& attributes;
  const Address* neighbor = nullptr;  // where it was learned; null for our own
  std::optional<std::uint32_t> preference;
  bool has_next_hop = neighbor != nullptr;
};

// Prints routes as JSON Lines or as a table. All but the prefix is formatted once for a route.
class RoutePrinter {
 public:
  explicit RoutePrinter(bool json) : json_{json} {}

  [[nodiscard]] std::string heading() const;
  void set_route(const ShownRoute& route);
  // `fields` is JSON members, each after a comma, and `note` is the same for people.
  void annotate(std::string_view fields, std::string_view note);
  void print(const PrefixIndex& prefixes, PrefixGroup group, std::string& out) const;

 private:
  bool json_;
  fmt::memory_buffer tail_;
};

}  // namespace kestrel::control
