#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/policy/patterns.hpp"

// The communities with which a route server's client says who gets its route, and how.
namespace kestrel {

// In the order of precedence, and then of the number of prepends.
enum class Control : std::uint8_t {
  not_to,
  to,
  to_nobody_else,
  prepend_once,
  prepend_twice,
  prepend_thrice
};
inline constexpr unsigned most_control_prepends = 3;

// A community whose last field may stand for a client's AS.
struct ControlForm {
  Control control = Control::not_to;
  std::uint32_t first = 0;
  std::optional<std::uint32_t> middle;  // only a large community has one
  std::optional<std::uint32_t> last;    // nothing for the AS
  std::uint32_t subtype = 0;            // of an extended community
  bool operator==(const ControlForm&) const = default;
};

// What one community asks.
struct ControlOrder {
  Control control = Control::not_to;
  Asn client{};
};

class ControlCommunities {
 public:
  ControlCommunities() = default;
  // 0:RS must not be read as 0:PEER, so whole communities are tried first.
  explicit ControlCommunities(std::vector<ControlForm> forms) : forms_{std::move(forms)} {
    std::ranges::stable_partition(forms_,
                                  [](const ControlForm& form) { return form.last.has_value(); });
    has_extended_ = std::ranges::any_of(forms_, &ControlForm::subtype);
  }

  [[nodiscard]] std::optional<ControlOrder> read(Community community) const {
    const std::uint32_t value = std::to_underlying(community);
    return read(value >> 16, std::nullopt, value & 0xffff);
  }
  [[nodiscard]] std::optional<ControlOrder> read(const LargeCommunity& community) const {
    return read(community.global, community.first, community.second);
  }
  [[nodiscard]] std::optional<ControlOrder> read(ExtendedCommunity community) const {
    const auto [type, subtype, global, local] = ExtendedPattern::exactly(community);
    if (subtype == 0 ||
        (type != ExtendedPattern::two_byte_as && type != ExtendedPattern::four_byte_as))
      return std::nullopt;
    return read(global.first, std::nullopt, local.first, subtype);
  }
  [[nodiscard]] bool has_extended() const { return has_extended_; }
  [[nodiscard]] bool are_on(const Attributes& route) const {
    const auto is_control = [this](const auto& community) { return read(community).has_value(); };
    return std::ranges::any_of(route.communities, is_control) ||
           std::ranges::any_of(route.large_communities, is_control) ||
           (has_extended_ &&
            std::ranges::any_of(extended_communities_in(route.opaque), is_control));
  }
  bool operator==(const ControlCommunities&) const = default;

 private:
  [[nodiscard]] std::optional<ControlOrder> read(std::uint32_t first,
                                                 std::optional<std::uint32_t> middle,
                                                 std::uint32_t last,
                                                 std::uint32_t subtype = 0) const {
    for (const ControlForm& form : forms_) {
      if (form.first == first && form.middle == middle && form.subtype == subtype &&
          form.last.value_or(last) == last)
        return ControlOrder{form.control, Asn{last}};
    }
    return std::nullopt;
  }

  std::vector<ControlForm> forms_;
  bool has_extended_ = false;
};

// What holds for all clients of a route server.
struct ServerPolicy {
  ControlCommunities controls;
  bool passes_no_export = false;
  bool operator==(const ServerPolicy&) const = default;
};

// Either may be null.
inline bool are_equal(const std::shared_ptr<const ServerPolicy>& one,
                      const std::shared_ptr<const ServerPolicy>& other) {
  return one == other || (one && other && *one == *other);
}

}  // namespace kestrel
