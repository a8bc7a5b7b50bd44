#include "shell/config_file/origin_limit.hpp"

namespace kestrel::config {
namespace {

// Whether it has most of the public numbers of two bytes, or of four.
bool is_broad(const AsnSet& asns) {
  constexpr std::array<NumberRange, 2> blocks{{{1, 64495}, {131072, 4199999999}}};
  return std::ranges::any_of(blocks, [&](NumberRange block) {
    std::uint64_t count = 0;
    for (const NumberRange range : asns.ranges()) {
      const std::uint32_t first = std::max(range.first, block.first);
      const std::uint32_t last = std::min(range.last, block.last);
      if (first <= last) count += last - first + 1;
    }
    return count > (block.last - block.first) / 2;
  });
}

AsnSet origins_of(const match::Path& path) {
  std::vector<NumberRange> origins;
  for (const PathPattern& pattern : path.any_of) {
    if (pattern.steps.empty()) continue;
    const NumberRange last = pattern.steps.back();
    origins.push_back(last == PathPattern::any_run ? NumberRange{} : last);
  }
  return AsnSet{std::move(origins)};
}

// Whether most of the Internet's table fails the test.
bool is_a_list(const Condition::Test& test) {
  if (const auto* in = std::get_if<match::PrefixIn>(&test)) return !in->list->is_broad();
  if (const auto* origin = std::get_if<match::OriginAs>(&test)) return !is_broad(origin->asns);
  const auto* path = std::get_if<match::Path>(&test);
  return path != nullptr && !is_broad(origins_of(*path));
}

bool accept_only_the_listed(const Rules& rules) {
  const auto is_listed = [](const Condition& it) { return it.expected && is_a_list(it.test); };
  const auto is_unlisted = [](const Condition& it) { return !it.expected && is_a_list(it.test); };
  for (const auto& rule : rules) {
    if (rule->outcome == Outcome::accept && std::ranges::none_of(rule->conditions, is_listed))
      return false;
    if (rule->outcome == Outcome::reject && std::ranges::all_of(rule->conditions, is_unlisted))
      return true;
  }
  return false;
}

}  // namespace

bool has_list(const PrefixList* allowed, const Rules& imports) {
  return (allowed != nullptr && !allowed->is_broad()) || accept_only_the_listed(imports);
}

// A customer's routes go to everyone, so one that passes on its other provider's table must not
// get far. That table has 80,000 origins, and only the largest carriers have thousands of
// customers.
std::optional<std::uint64_t> origin_limit(const NeighborConfig& neighbor, bool has_list) {
  constexpr std::uint64_t usual_limit = 4000;
  if (neighbor.session.relationship != Relationship::customer || neighbor.max_prefixes ||
      has_list) {
    return std::nullopt;
  }
  // A family that keeps within its own limit cannot pass this one.
  return usual_limit + neighbor.max_prefixes_of.ipv4.value_or(0) +
         neighbor.max_prefixes_of.ipv6.value_or(0);
}

}  // namespace kestrel::config
