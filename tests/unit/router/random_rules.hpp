#pragma once

#include <random>

#include "core/policy/business_rules.hpp"
#include "core/policy/rule_filter.hpp"
#include "core/wire/update_encoder.hpp"

// Export rules and routes that often meet.
namespace kestrel::sim::random_rules {

using kestrel::Rule;

inline constexpr Asn own_asn{64500};

inline std::shared_ptr<const Rule> shared(Rule rule) {
  return std::make_shared<const Rule>(std::move(rule));
}

inline Prefix numbered(std::uint32_t route, Family family = Family::ipv4) {
  if (family == Family::ipv4) return {Address::ipv4(0x0a000000 + (route << 8)), 24};
  std::array<std::uint8_t, 16> bytes{0x2a, 1};
  store_big_u32(&bytes[2], route);
  return {Address{Family::ipv6, bytes}, 48};
}

inline Condition::Test has_as(std::uint32_t asn) {
  return match::PathContains{AsnSet{{{asn, asn}}}};
}

inline Condition::Test has(Community community) {
  const std::uint32_t high = std::to_underlying(community) >> 16;
  const std::uint32_t low = std::to_underlying(community) & 0xffff;
  return match::HasCommunity{{.standard = {{{{high, high}, {low, low}}}}}};
}

inline Condition::Test is_one_of(std::uint32_t first, std::uint32_t count) {
  PrefixList::Builder list;
  for (std::uint32_t route = first; route < first + count; ++route) {
    for (const Family family : all_families)
      list.add(PrefixRange::exactly(numbered(route, family)));
  }
  return match::PrefixIn{std::make_shared<const PrefixList>(std::move(list))};
}

// The values are so few that rules often coincide, see each other's work, and add what is there.
struct Draws {
  static constexpr std::uint32_t routes = 120;

  std::uint32_t below(std::uint32_t end) { return dice() % end; }
  Community community() {
    return below(12) == 0 ? Community::graceful_shutdown : Community{below(9)};
  }
  LargeCommunity large() {
    return below(8) == 0 ? customer_tag(own_asn) : LargeCommunity{7, 7, below(6)};
  }

  ExtendedCommunity extended() { return ExtendedCommunity{0x0002'0001'0000'0000U + below(3)}; }

  void add_others(Attributes& route) {
    if (below(2) == 0) route.med = below(4);
    if (below(2) == 0) set_extended_communities(route.opaque, std::array{extended()});
  }

  Condition::Test other_test() {
    match::From from;
    from.any_of.at(std::to_underlying(Relationship::provider) - below(2)) = true;
    const std::array<Condition::Test, 3> tests{
        from, match::MedIn{{{below(2), 1 + below(2)}}},
        match::HasExtendedCommunity{{ExtendedPattern::exactly(extended())}}};
    return tests.at(below(tests.size()));
  }

  Changes other_changes() {
    const std::array<Changes, 5> changes{
        {{.add_med = 1},
         {.remove_med = true},
         {.origin = static_cast<Origin>(below(3))},
         {.remove_extended = {ExtendedPattern::exactly(extended())}},
         {.add_extended = {extended()}}}};
    return changes.at(below(changes.size()));
  }

  Condition::Test test() {
    if (has_other_words && below(2) == 0) return other_test();
    const std::uint32_t asn = 1000 + below(6);
    const auto [global, first, second] = large();
    const std::array<Condition::Test, 9> tests{
        has_as(asn),
        match::OriginAs{AsnSet{{{asn, asn + below(2)}}}},
        match::Path{{{{PathPattern::any_run, {asn, asn}}}}},
        has(community()),
        match::HasCommunity{{.standard = {{{{0, 0}, {0, below(3)}}}}}},
        match::HasCommunity{{.large = {{{{global, global}, {first, first}, {second, second}}}}}},
        match::PathLongerThan{3},
        is_one_of(below(routes), 1 + below(30)),
        is_one_of(60, below(16) == 0 ? 2100 : 1)};
    return tests.at(below(tests.size()));
  }

  std::shared_ptr<const Rule> rule() {
    Rule rule{.outcome = static_cast<Outcome>(below(4) % 3)};
    for (std::uint32_t count = below(3); count > 0; --count)
      rule.conditions.push_back({test(), below(4) != 0});
    const std::array<Changes, 6> changes{
        {{.med = below(2)},
         {.prepend = 1},
         {.remove_communities = {.standard = {{{{0, 0}, {0, 2}}}}}},
         {.add_communities = {community()}},
         {.add_communities = {Community{3}}},
         {.add_large_communities = {large()}}}};
    if (rule.outcome != Outcome::reject) rule.changes = changes.at(below(changes.size()));
    if (has_other_words && rule.outcome != Outcome::reject && below(2) == 0)
      rule.changes = other_changes();
    return shared(std::move(rule));
  }

  // Most have the same outline, with tags and a last rule of their own.
  std::vector<Rules> rules(std::size_t count) {
    const Rules common{rule()};
    std::vector<Condition> when;
    if (below(3) == 0) when.push_back({test()});
    const std::uint32_t kinds_of_tag = below(4);
    std::vector<Rules> all(count);
    for (Rules& its : all) {
      if (below(10) == 0) continue;
      if (common.front()->outcome != Outcome::reject || !common.front()->conditions.empty())
        its = common;
      Rule tags{.conditions = when};
      if ((kinds_of_tag & 1) != 0) tags.changes.add_communities = {community()};
      if ((kinds_of_tag & 2) != 0) tags.changes.add_large_communities = {large()};
      its.push_back(shared(std::move(tags)));
      for (std::uint32_t more = below(3); more > 0; --more) its.push_back(rule());
    }
    return all;
  }

  // Some just fit in a message, or would without a tag.
  Buffer table(std::uint32_t provider) {
    Buffer messages;
    for (std::uint32_t route = 0; route < routes;) {
      const Family family = below(3) == 0 ? Family::ipv6 : Family::ipv4;
      Attributes attributes{.path = {Asn{provider}},
                            .next_hop = family == Family::ipv4
                                            ? Address::ipv4(provider)
                                            : numbered(provider, family).address()};
      for (std::uint32_t count = below(4); count > 0; --count)
        attributes.path.push_back(Asn{1000 + below(6)});
      for (std::uint32_t count = below(3); count > 0; --count) attributes.add(community());
      if (below(3) == 0) attributes.add(large());
      if (has_other_words) add_others(attributes);
      if (below(8) == 0) {
        for (std::uint32_t count = 995 + below(12); count > 0; --count)
          attributes.communities.push_back(Community{0x10000 + count});
      }
      Buffer nlri;
      for (std::uint32_t count = 1 + below(4); count > 0; --count)
        encode(numbered(route++, family), nlri);
      UpdateTemplate update;
      update.set(attributes, family, true);
      if (update.size() + largest_encoded_prefix <= classic_message_limit)
        update.write(nlri.bytes(), classic_message_limit, messages);
    }
    return messages;
  }

  std::mt19937 dice;
  bool has_other_words = false;  // MEDs, givers, origins and extended communities
};

}  // namespace kestrel::sim::random_rules
