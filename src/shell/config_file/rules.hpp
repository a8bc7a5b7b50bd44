#pragma once

#include "core/policy/rule.hpp"
#include "shell/config_file/prefix_lists.hpp"

namespace kestrel::config {

struct RuleContext {
  PrefixLists& lists;
  const Config& config;
};

// AS numbers, and ranges of them.
AsnSet read_asns(const Value& value);

// Reads the conditions of an iBGP neighbor's `ours`.
std::shared_ptr<const Rule> read_ours(const Value& value, const RuleContext& context);

// Reads one table of `if.*` and `unless.*` conditions, changes, and `then`.
std::shared_ptr<const Rule> read_rule(const Value& value, const RuleContext& context);

}  // namespace kestrel::config
