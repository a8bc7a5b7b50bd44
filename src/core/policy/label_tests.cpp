#include "core/policy/label_tests.hpp"

#include <boost/hana/functional/overload.hpp>

#include "core/policy/fingerprint.hpp"

namespace kestrel {
namespace {

// What the label adds to the test's result. Nothing if that cannot be told from the label alone.
std::optional<std::size_t> share_in(const Condition::Test& test, LabelParts label) {
  using Share = std::optional<std::size_t>;
  const auto tail = words_in(label.tail);
  if (tail.empty() && !std::holds_alternative<match::HasCommunity>(test)) return 0;
  return std::visit(
      boost::hana::overload(
          [&](const match::HasCommunity& has) -> Share {
            return std::ranges::any_of(words_in(label.communities), [&](std::uint32_t word) {
              return has.any_of.contains(Community{word});
            });
          },
          [&](const match::PathContains& in) -> Share {
            return std::ranges::any_of(
                tail, [&](std::uint32_t asn) { return in.asns.contains(Asn{asn}); });
          },
          [&](const match::FirstAs& in) -> Share { return in.asns.contains(Asn{tail.front()}); },
          [&](const match::OriginAs& in) -> Share { return in.asns.contains(Asn{tail.back()}); },
          [&](const match::PathLongerThan& /*test*/) -> Share { return tail.size(); },
          [](const auto& /*test*/) -> Share { return std::nullopt; }),
      test);
}

}  // namespace

void LabelTests::add(const Rule& rule) {
  for (const Condition& condition : rule.conditions) {
    if (!condition.depends_on_prefix() &&
        !std::holds_alternative<match::HasExtendedCommunity>(condition.test)) {
      tests_.push_back(&condition.test);
    }
  }
  if (!rule.changes.add_communities.empty() || !rule.changes.remove_communities.standard.empty()) {
    changes_.push_back(&rule.changes);
  }
}

std::optional<std::uint64_t> LabelTests::classify(LabelParts label) const {
  for (const Changes* changes : changes_) {
    for (const std::uint32_t word : words_in(label.communities)) {
      if (changes->remove_communities.contains(Community{word}) ||
          std::ranges::count(changes->add_communities, Community{word}) != 0) {
        return std::nullopt;
      }
    }
  }
  Fingerprint shares;
  for (std::size_t index = 0; index < tests_.size(); ++index) {
    const std::optional<std::size_t> share = share_in(*tests_[index], label);
    if (!share) return std::nullopt;
    if (*share != 0) shares.add(index, *share);
  }
  return shares.value();
}

}  // namespace kestrel
