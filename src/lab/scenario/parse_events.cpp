#include <algorithm>
#include <array>
#include <cmath>

#include "lab/scenario/line.hpp"

namespace kestrel::lab {
namespace {

struct Grammar {
  std::string_view name;
  Verb verb;
  std::string_view arguments;
};

constexpr auto grammars = std::to_array<Grammar>({
    {"cut-member", Verb::cut_member, "ASN"},
    {"restore-member", Verb::restore_member, "ASN"},
    {"reset-member", Verb::reset_member, "ASN"},
    {"cut-link", Verb::cut_link, "A B"},
    {"restore-link", Verb::restore_link, "A B"},
    {"mute", Verb::mute, "A B"},
    {"unmute", Verb::unmute, "A B"},
    {"partition", Verb::partition, "ASN,ASN,..."},
    {"heal", Verb::heal, ""},
    {"kill", Verb::kill, "NAME"},
    {"start", Verb::start, "NAME"},
    {"pause", Verb::pause, "NAME"},
    {"resume", Verb::resume, "NAME"},
    {"upgrade", Verb::upgrade, "NAME"},
    {"slow", Verb::slow, "A B BYTES_PER_SECOND"},
    {"lossy", Verb::lossy, "A B PERCENT"},
    {"withdraw", Verb::withdraw, "ASN FIRST COUNT"},
    {"announce", Verb::announce, "ASN FIRST COUNT"},
    {"check", Verb::check, ""},
    {"check-routes", Verb::check_routes, ""},
    {"lose-hosts", Verb::lose_hosts, "HOST,HOST,..."},
    {"regain-hosts", Verb::regain_hosts, "HOST,HOST,..."},
    {"split-hosts", Verb::split_hosts, "HOST,HOST,..."},
    {"join-hosts", Verb::join_hosts, ""},
});

const Grammar& grammar_of(const Line& line) {
  if (line.words.size() < 2) line.fail("expected SECONDS VERB ARGS");
  Words known;
  for (const Grammar& grammar : grammars) {
    if (boost::iequals(grammar.name, line.words[1])) return grammar;
    known.push_back(grammar.name);
  }
  line.fail("{:?} is not one of {}", line.words[1], fmt::join(known, ", "));
}

class EventParser {
 public:
  EventParser(const Line& line, const Scenario& scenario, const Names& names)
      : line_{line}, scenario_{scenario}, names_{names} {}

  Event parse() {
    const Grammar& grammar = grammar_of(line_);
    line_.expect(fmt::format("SECONDS {} {}", grammar.name, grammar.arguments));
    event_.verb = grammar.verb;
    event_.at = line_.number<double>(line_.words[0], "a number of seconds");
    if (!std::isfinite(event_.at) || event_.at < 0) line_.fail("the time must be 0 or later");
    event_.text = fmt::format("{}", fmt::join(std::span{line_.words}.subspan(1), " "));
    std::size_t position = 2;
    for (const auto field : split(grammar.arguments)) read(field, line_.words[position++]);
    return event_;
  }

 private:
  void read(std::string_view field, std::string_view word) {
    if (field == "ASN") {
      event_.member = names_.member(line_, word);
    } else if (field == "NAME" || field == "A") {
      event_.router = names_.router(line_, word);
    } else if (field == "B") {
      const Link* link = scenario_.link_between(event_.router, names_.router(line_, word));
      if (link == nullptr) line_.fail("{} and {} have no session", line_.words[2], word);
      event_.session = link->session;
    } else if (field == "BYTES_PER_SECOND") {
      event_.bytes_per_second = line_.number<std::uint64_t>(word, "a number of bytes");
    } else if (field == "PERCENT") {
      event_.loss = line_.amount(word, 100, "percent") / 100;
    } else if (field == "FIRST") {
      event_.first = line_.number<std::uint32_t>(word, "a position");
    } else if (field == "COUNT") {
      read_count(word);
    } else {
      read_group(word);
    }
  }

  void read_count(std::string_view word) {
    event_.count = line_.number<std::uint32_t>(word, "a count");
    const std::size_t owned = scenario_.members[event_.member].originations.size();
    if (std::size_t{event_.first} + event_.count > owned) {
      line_.fail("AS {} has only {} prefixes", line_.words[2], owned);
    }
  }

  void read_group(std::string_view list) {
    for (const auto word : split(list, ",")) {
      event_.group.push_back(event_.concerns_hosts()
                                 ? line_.number<HostIndex>(word, "a host's index")
                                 : names_.member(line_, word));
    }
    if (event_.group.empty()) line_.fail("the list is empty");
  }

  const Line& line_;
  const Scenario& scenario_;
  const Names& names_;
  Event event_;
};

}  // namespace

std::vector<Event> parse_events(std::string_view text, const Scenario& scenario,
                                const Names& names) {
  std::vector<Event> events;
  for_each_line("events", text, [&](const Line& line) {
    events.push_back(EventParser{line, scenario, names}.parse());
  });
  std::ranges::stable_sort(events, {}, &Event::at);
  if (!events.empty() && !events.back().is_check()) {
    events.push_back({.at = events.back().at, .verb = Verb::check, .text = "check"});
  }
  return events;
}

}  // namespace kestrel::lab
