#pragma once

#include <memory>
#include <string>
#include <variant>

#include "policy/patterns.hpp"
#include "policy/prefix_list.hpp"
#include "policy/roa_table.hpp"

namespace kestrel {

namespace match {

struct PrefixIn {
  std::shared_ptr<const PrefixList> list;
};
struct RpkiState {
  std::array<bool, 3> any_of{};  // indexed by Validity
};
struct Path {
  std::vector<PathPattern> any_of;
};
struct PathContains {
  AsnSet asns;
};
struct FirstAs {
  AsnSet asns;
};
struct OriginAs {
  AsnSet asns;
};
struct PathLongerThan {
  std::uint32_t length;
};
struct HasCommunity {
  CommunitySet any_of;
};

}  // namespace match

struct Condition {
  using Test =
      std::variant<match::PrefixIn, match::RpkiState, match::Path, match::PathContains,
                   match::FirstAs, match::OriginAs, match::PathLongerThan, match::HasCommunity>;

  Test test;
  bool expected = true;  // false for `unless`
};

// Applied in this order.
struct Changes {
  std::optional<std::uint32_t> preference;
  std::optional<std::uint32_t> med;
  std::uint8_t prepend = 0;
  CommunitySet remove_communities;
  std::vector<Community> add_communities;
  std::vector<LargeCommunity> add_large_communities;

  [[nodiscard]] bool empty() const {
    return !preference && !med && prepend == 0 && remove_communities.empty() &&
           add_communities.empty() && add_large_communities.empty();
  }
};

enum class Outcome : std::uint8_t { next_rule, accept, reject };

// When all its conditions hold, a rule makes its changes and has its outcome.
struct Rule {
  std::vector<Condition> conditions;
  Changes changes;
  Outcome outcome = Outcome::next_rule;
  std::string description;  // for the operator, with file and line
};

// Neighbors share their rules.
using Rules = std::vector<std::shared_ptr<const Rule>>;

}  // namespace kestrel
