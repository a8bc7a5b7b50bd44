#include "core/policy/label_tests.hpp"

#include <boost/container/static_vector.hpp>
#include <boost/hana/functional/overload.hpp>

#include "core/policy/fingerprint.hpp"

namespace kestrel {
namespace {

// Whatever is put before a tail, the whole path's verdict follows from these three.
std::uint64_t aspa_class_of(LabelParts label, const AspaTable& records) {
  boost::container::static_vector<Asn, longest_tail_in_a_label> asns;
  for (const std::uint32_t word : words_in(label.tail)) asns.push_back(Asn{word});
  const std::span tail{asns.data(), asns.size()};
  Fingerprint hash;
  hash.add(tail.front(), records.verify(tail, PathDirection::upstream),
           records.verify(tail, PathDirection::downstream));
  return hash.value();
}

// What the label adds to the test's result. Nothing if that cannot be told from the label alone.
std::optional<std::size_t> share_in(const Condition::Test& test, LabelParts label) {
  using Share = std::optional<std::size_t>;
  const auto tail = words_in(label.tail);
  if (tail.empty() && !std::holds_alternative<match::HasCommunity>(test) &&
      !std::holds_alternative<match::HasAllCommunities>(test))
    return 0;
  const auto is_in_label = [&](const CommunitySet& set) {
    return std::ranges::any_of(words_in(label.communities),
                               [&](std::uint32_t word) { return set.contains(Community{word}); });
  };
  return std::visit(
      boost::hana::overload(
          [&](const match::HasCommunity& has) -> Share { return is_in_label(has.any_of); },
          [&](const match::HasAllCommunities& has) -> Share {
            Fingerprint found;
            for (std::size_t index = 0; index < has.each_of.size(); ++index) {
              if (is_in_label(has.each_of[index])) found.add(index);
            }
            return found.value();
          },
          [&](const match::PathContains& in) -> Share {
            return std::ranges::any_of(
                tail, [&](std::uint32_t asn) { return in.asns.contains(Asn{asn}); });
          },
          [&](const match::FirstAs& in) -> Share { return in.asns.contains(Asn{tail.front()}); },
          [&](const match::OriginAs& in) -> Share { return in.asns.contains(Asn{tail.back()}); },
          [&](const match::AspaState& state) -> Share {
            return state.records ? Share{aspa_class_of(label, *state.records)} : std::nullopt;
          },
          [&](const match::PathLongerThan& /*test*/) -> Share { return tail.size(); },
          [](const auto& /*test*/) -> Share { return std::nullopt; }),
      test);
}

}  // namespace

void LabelTests::add(const Rule& rule) {
  for (const Condition& condition : rule.conditions) {
    if ((condition.reads() == RoutePart::path || condition.reads() == RoutePart::communities) &&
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
