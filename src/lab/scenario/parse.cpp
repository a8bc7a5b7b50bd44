#include <algorithm>

#include "lab/scenario/line.hpp"
#include "lab/support/wall_clock.hpp"

namespace kestrel::lab {
namespace {

// A name becomes part of a socket's path, which the kernel keeps short.
constexpr std::size_t max_name_length = 48;

bool is_name_letter(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0 ||
         std::string_view{"-_.:@+"}.contains(letter);
}

void add_router(const Line& line, Scenario& scenario, Names& names) {
  const bool is_plain = line.words.size() == 3 && boost::iequals(line.words[2], "plain");
  if (!is_plain && line.words.size() != 2) line.fail("expected NAME ASN [plain]");
  const std::string name{line.words[0]};
  if (name.size() > max_name_length || name.starts_with('-') ||
      !std::ranges::all_of(name, is_name_letter)) {
    line.fail("{:?}: a name is up to {} letters, digits and _ . : @ + and inner -", name,
              max_name_length);
  }
  if (scenario.routers.size() == max_routers) line.fail("more than {} routers", max_routers);
  const Asn asn = line.asn(line.words[1]);
  const auto index = static_cast<RouterIndex>(scenario.routers.size());
  if (!names.routers.emplace(name, index).second) line.fail("router {} is listed twice", name);
  const auto [member, is_new] = names.members.emplace(asn, scenario.members.size());
  if (is_new) scenario.members.push_back({.asn = asn});
  scenario.members[member->second].routers.push_back(index);
  scenario.routers.push_back(
      {.name = name, .asn = asn, .member = member->second, .is_plain = is_plain});
}

// What B is to A, and what A is to B.
std::pair<Relationship, Relationship> relationships(const Line& line, std::string_view kind) {
  using enum Relationship;
  if (boost::iequals(kind, "provider-of")) return {customer, provider};
  if (boost::iequals(kind, "peer")) return {peer, peer};
  if (boost::iequals(kind, "internal")) return {internal, internal};
  line.fail("{:?} is not provider-of, peer or internal", kind);
}

void add_session(const Line& line, Scenario& scenario, const Names& names, double delay_ms) {
  if (line.words.size() > 3) {
    line.expect("A B KIND MILLISECONDS");
    delay_ms = line.amount(line.words[3], longest_delay_ms, "milliseconds");
  } else {
    line.expect("A B KIND");
  }
  const RouterIndex a = names.router(line, line.words[0]);
  const RouterIndex b = names.router(line, line.words[1]);
  const auto [b_to_a, a_to_b] = relationships(line, line.words[2]);
  if (a == b) line.fail("a session needs two different routers");
  if (scenario.link_between(a, b) != nullptr) line.fail("these routers already have a session");
  const bool same_member = scenario.routers[a].member == scenario.routers[b].member;
  if (same_member != (b_to_a == Relationship::internal)) {
    line.fail("{} and {} belong to {}", line.words[0], line.words[1],
              same_member ? "one member, so their session must be internal"
                          : "different members, so their session cannot be internal");
  }
  const auto session = static_cast<SessionIndex>(scenario.sessions.size());
  scenario.sessions.push_back({a, b});
  scenario.delays.push_back(as_duration(delay_ms / 1000));
  scenario.is_impaired.push_back(delay_ms > 0);
  scenario.routers[a].links.push_back({session, b, b_to_a});
  scenario.routers[b].links.push_back({session, a, a_to_b});
}

}  // namespace

Scenario parse_scenario(const ScenarioText& text, double delay_ms) {
  Scenario scenario;
  Names names;
  for_each_line("routers", text.routers,
                [&](const Line& line) { add_router(line, scenario, names); });
  if (scenario.routers.empty()) refuse("routers: the file lists no router");
  for_each_line("sessions", text.sessions,
                [&](const Line& line) { add_session(line, scenario, names, delay_ms); });
  parse_policies(text.policies, scenario, names);
  parse_prefixes(text.prefixes, scenario, names);
  scenario.events = parse_events(text.events, scenario, names);
  for (const Event& event : scenario.events) {
    if (event.verb == Verb::lossy) scenario.is_impaired[event.session] = true;
  }
  for (const auto* file : {&text.routers, &text.sessions, &text.prefixes, &text.events}) {
    boost::hash_combine(scenario.digest, *file);
  }
  if (!text.policies.empty()) boost::hash_combine(scenario.digest, text.policies);
  return scenario;
}

}  // namespace kestrel::lab
