#pragma once

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <functional>
#include <map>

#include "core/base/number.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {

// One line of a scenario file. Its accessors refuse a bad field, naming the file and line.
struct Line {
  std::string_view file;
  std::size_t position = 0;
  Words words;

  template <typename... Arguments>
  [[noreturn]] void fail(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    refuse("{}:{}: {}", file, position, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // `form` shows the fields, such as "NAME ASN".
  void expect(std::string_view form) const {
    if (words.size() != split(form).size()) fail("expected {}", form);
  }

  template <typename Number>
  [[nodiscard]] Number number(std::string_view word, std::string_view meaning) const {
    const auto value = parse_number<Number>(word);
    if (!value) fail("{:?} is not {}", word, meaning);
    return *value;
  }

  // From 0 to `most`.
  [[nodiscard]] double amount(std::string_view word, double most, std::string_view unit) const;
  [[nodiscard]] Asn asn(std::string_view word) const;
  // Not a large one.
  [[nodiscard]] Community community(std::string_view word) const;
};

// Skips comments and blank lines.
void for_each_line(std::string_view file, std::string_view text,
                   const std::function<void(const Line&)>& visit);

// The routers and members that a line may refer to.
struct Names {
  std::map<std::string, RouterIndex, std::less<>> routers;
  std::map<Asn, MemberIndex> members;

  [[nodiscard]] RouterIndex router(const Line& line, std::string_view word) const;
  [[nodiscard]] MemberIndex member(const Line& line, std::string_view word) const;
};

void parse_policies(std::string_view text, Scenario& scenario, const Names& names);
void parse_prefixes(std::string_view text, Scenario& scenario, const Names& names);
std::vector<Event> parse_events(std::string_view text, const Scenario& scenario,
                                const Names& names);

}  // namespace kestrel::lab
