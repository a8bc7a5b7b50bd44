#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "core/base/label.hpp"

namespace kestrel {

class AspaTable;
class RoaTable;
struct Screen;

// All that a filter needs to know about a prefix. Routes with the same attributes and the same
// class get the same verdict, so the rules run once for each class and not once for each prefix.
struct PrefixClass {
  std::uint64_t tests_passed = 0;
  std::optional<Family> default_route_of;  // import has rules of its own for a default route
  bool awaits_validation = false;          // so its RPKI tests have no result yet
  bool is_valid_as_request = false;        // RPKI's verdict, should a rule give it BLACKHOLE
  std::uint32_t guarded_as = 0;            // its number among the GuardedPrefixes, if it is one

  auto operator<=>(const PrefixClass&) const = default;
};

// The routes that a change of policy may affect: those that pass either test. Each may be empty.
struct AffectedRoutes {
  std::function<bool(const Prefix&)> by_prefix;
  std::function<bool(const Attributes&)> by_attributes;  // as they reach the filter
};

// What the rules have said of the next hop. Only an export may ask for the last two.
enum class NextHopChoice : std::uint8_t { usual, given, self, unchanged };

// Who gave this router a route: a kind of neighbor, or nobody.
using Giver = std::optional<Relationship>;

// What conditions see besides a route's attributes as they now are.
struct RoutePast {
  std::size_t prepended = 0;                  // by earlier rules
  const Address* learned_next_hop = nullptr;  // if export has replaced it
  std::uint32_t learned_med = 0;              // if export has removed it
  Giver giver{};
};

struct Verdict {
  bool accepted = true;
  std::string_view
      reason;  // the deciding rule, with its file and line; lives as long as the filter
  NextHopChoice next_hop = NextHopChoice::usual;
  bool is_ours = false;   // an iBGP neighbor's `ours` matches it
  std::string_view code;  // a stable word for the reason
};

// What rules may refer to that only a running session knows.
struct FilterSession {
  Asn asn{};
  Relationship relationship = Relationship::internal;
  std::vector<Address> addresses;          // the neighbor's, and its `next_hops`
  std::shared_ptr<const AspaTable> aspas;  // null while the first records are awaited
};

// The operator's rules for one direction of a session. Immutable. The business rules are applied
// around it, so no filter can break them.
class Filter {
 public:
  Filter() = default;
  Filter(const Filter&) = delete;
  Filter& operator=(const Filter&) = delete;
  Filter(Filter&&) = delete;
  Filter& operator=(Filter&&) = delete;
  virtual ~Filter() = default;

  // False when every prefix has class 0.
  [[nodiscard]] virtual bool depends_on_prefix() const = 0;
  [[nodiscard]] virtual bool uses_rpki() const = 0;
  // False when a valid route gets the class of one that is not found.
  [[nodiscard]] virtual bool tells_valid_from_not_found() const { return uses_rpki(); }
  // False when no rule changes standard (RFC 1997) communities, or reads any but 65535:x.
  [[nodiscard]] virtual bool touches_communities() const = 0;
  // Whether a rule names this address in `set_next_hop`.
  [[nodiscard]] virtual bool gives_next_hop(const Address& /*address*/) const { return false; }
  // Whether a rule stands for the key `ours`.
  [[nodiscard]] virtual bool defines_ours() const { return false; }
  [[nodiscard]] virtual bool sets_next_hops() const { return false; }
  // False when every label has class 0.
  [[nodiscard]] virtual bool depends_on_label() const = 0;
  // Routes of one prefix class that differ only in labels of one class get the same verdict and the
  // same changes, which leave the labels as they are. Nothing if that cannot be said of this label.
  [[nodiscard]] virtual std::optional<std::uint64_t> classify(LabelParts label) const = 0;
  // `roas` is null if there is no RPKI data, and none is awaited.
  [[nodiscard]] virtual PrefixClass classify(const Prefix& prefix, const Attributes& attributes,
                                             const RoaTable* roas) const = 0;
  // Starts loading what classify() will read. For a batch of prefixes the cache misses overlap.
  virtual void prefetch(std::span<const Prefix> prefixes, const RoaTable* roas) const = 0;
  // On import, local_pref arrives set to the relationship's default. On export, our own AS is
  // prepended afterwards.
  virtual Verdict apply(Attributes& attributes, PrefixClass prefix_class) const = 0;
  // The same for a route of the table, which export may have begun to rewrite.
  virtual Verdict apply_to_stored(Attributes& attributes, PrefixClass prefix_class,
                                  RoutePast /*past*/) const {
    return apply(attributes, prefix_class);
  }
  // This filter as it is on that session, or null if it is the same on all. The result has a
  // fingerprint of its own, so new ASPA records count as an edit of the rules.
  [[nodiscard]] virtual std::shared_ptr<const Filter> bound_to(
      const FilterSession& /*session*/) const {
    return nullptr;
  }
  // Equal for filters that decide alike, so that a reload can tell what changed, and neighbors can
  // share an encoding. Files and lines do not count.
  [[nodiscard]] virtual std::uint64_t fingerprint() const = 0;
  // Where this filter may decide otherwise than `before`; nothing if that may be anywhere.
  [[nodiscard]] virtual std::optional<AffectedRoutes> differences_from(
      const Filter& before) const = 0;
  // A filter that refuses every route without BLACKHOLE that this one may judge otherwise than
  // `other`, or than no filter at all. Equal edits of different rules give equal ones. May be null.
  [[nodiscard]] virtual std::shared_ptr<const Filter> telltale(const Filter* /*other*/) const {
    return nullptr;
  }

  // Valid as long as the filter. By default there is one, which every route passes.
  [[nodiscard]] virtual std::vector<Screen> screens() const;

  // Gives the tests that a prefix passes. Null if there are none. The filter must not use RPKI.
  [[nodiscard]] std::function<std::uint64_t(const Prefix&)> prefix_tests() const {
    if (!depends_on_prefix()) return nullptr;
    return [this](const Prefix& prefix) {
      static const Attributes any;
      return classify(prefix, any, nullptr).tests_passed;
    };
  }
};

}  // namespace kestrel
