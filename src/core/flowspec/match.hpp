#pragma once

#include <expected>
#include <optional>
#include <string>
#include <vector>

#include "core/base/address.hpp"
#include "core/base/buffer.hpp"
#include "core/flowspec/values.hpp"

namespace kestrel::flow {

// RFC 8955 §4.2.2 and RFC 8956 §3.
enum class Type : std::uint8_t {
  destination = 1,
  source,
  protocol,
  port,
  destination_port,
  source_port,
  icmp_type,
  icmp_code,
  tcp_flags,
  length,
  dscp,
  fragment,
  flow_label
};

constexpr bool is_bitmask(Type type) { return type == Type::tcp_flags || type == Type::fragment; }
// The largest value that a packet can have.
std::uint32_t highest_of(Type type);

namespace fragment_bit {
enum Bit : std::uint8_t { dont_fragment = 1, is_fragment = 2, first = 4, last = 8 };
}  // namespace fragment_bit

// The first `offset` bits of an IPv6 address may be left out of the comparison. They are zero here.
struct Pattern {
  Prefix prefix;
  std::uint8_t offset = 0;

  bool operator==(const Pattern&) const = default;
};

// RFC 8955 §4.2.1.
struct Term {
  enum Bit : std::uint8_t {
    equal = 1,
    greater = 2,
    less = 4,
    all_bits = 1,
    negated = 2,
    joined = 0x40  // by "and" to the one before
  };

  std::uint8_t operation = 0;
  std::uint64_t value = 0;

  [[nodiscard]] bool has(Bit bit) const { return (operation & bit) != 0; }
};

struct Component {
  Type type{};
  std::vector<Term> terms;

  // Of a numeric one.
  [[nodiscard]] Values values() const;
  // Of a bitmask.
  [[nodiscard]] bool matches(std::uint32_t bits) const;
};

// The packets that a rule is about, which is also its name on the wire.
class Match {
 public:
  static constexpr std::size_t longest = 4095;

  Match() = default;
  // The components must be in the order of their types.
  Match(Family family, std::optional<Pattern> destination, std::optional<Pattern> source,
        std::span<const Component> components);
  // One NLRI, without its length.
  static std::expected<Match, const char*> decode(Family family, Bytes value);
  // Likewise.
  [[nodiscard]] Buffer encode() const;

  [[nodiscard]] Family family() const { return family_; }
  [[nodiscard]] const std::optional<Pattern>& destination() const { return destination_; }
  [[nodiscard]] const std::optional<Pattern>& source() const { return source_; }
  // Those other than the addresses.
  [[nodiscard]] std::vector<Component> components() const;
  // Their bytes.
  [[nodiscard]] std::size_t size() const { return rest_.size(); }

  bool operator==(const Match&) const = default;
  // Whether it applies first (RFC 8955 §5.1, RFC 8956 §4).
  bool operator<(const Match& other) const;

 private:
  Family family_ = Family::ipv4;
  std::optional<Pattern> destination_;
  std::optional<Pattern> source_;
  std::string rest_;  // as on the wire, since a neighbor withdraws a rule by those bytes
};

}  // namespace kestrel::flow
