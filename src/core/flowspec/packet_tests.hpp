#pragma once

#include "core/flowspec/action.hpp"
#include "core/flowspec/match.hpp"

// A match as comparisons that a packet filter can make. The addresses are left to the caller.

namespace kestrel::flow {

// A big-endian number in a packet, of which the mask keeps some bits where they are.
struct Field {
  enum class Place : std::uint8_t {
    network_header,
    transport_header,
    protocol,             // of the transport header
    has_fragment_header,  // these two are IPv6's
    fragment_header
  };

  Place place{};
  std::uint8_t offset = 0;
  std::uint8_t size = 1;
  std::uint32_t mask = 0xff;

  bool operator==(const Field&) const = default;
};

// A packet that lacks the field fails.
struct Test {
  Field field;
  Values values;  // never empty

  bool operator==(const Test&) const = default;
};

// A packet matches if it passes all tests of one case. No packet passes two cases.
using Case = std::vector<Test>;

// An error says why the rule cannot be enforced whole.
std::expected<std::vector<Case>, std::string> cases_of(const Match& match, const Action& action);

// Tests with one span each, which every packet passes that passes any of the cases.
Case envelope_of(std::span<const Case* const> cases);

}  // namespace kestrel::flow
