#include "lab/scenario/line.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::lab {

double Line::amount(std::string_view word, double most, std::string_view unit) const {
  const auto value = parse_number<double>(word);
  if (!value || std::isnan(*value) || *value < 0 || *value > most) {
    fail("{:?} is not a number from 0 to {} ({})", word, most, unit);
  }
  return *value;
}

Asn Line::asn(std::string_view word) const {
  if (boost::istarts_with(word, "as")) word.remove_prefix(2);
  const auto value = number<std::uint32_t>(word, "an AS number");
  if (value == 0 || Asn{value} == as_trans || Asn{value} == feeder_asn)
    fail("AS {} is reserved", value);
  return Asn{value};
}

Community Line::community(std::string_view word) const {
  const Words parts = split(word, ":");
  if (parts.size() != 2 || std::ranges::count(word, ':') != 1)
    fail("{:?} is not a community such as 100:7", word);
  const std::uint32_t high = number<std::uint16_t>(parts[0], "a 16-bit number");
  return Community{high << 16U | number<std::uint16_t>(parts[1], "a 16-bit number")};
}

void for_each_line(std::string_view file, std::string_view text,
                   const std::function<void(const Line&)>& visit) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  Line line{.file = file};
  while (!text.empty()) {
    const std::string_view whole = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(whole.size());
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, text.size()));
    ++line.position;
    line.words = split(whole.substr(0, whole.find('#')));
    if (!line.words.empty()) visit(line);
  }
}

RouterIndex Names::router(const Line& line, std::string_view word) const {
  const auto found = routers.find(word);
  if (found == routers.end()) line.fail("no router is named {:?}", word);
  return found->second;
}

MemberIndex Names::member(const Line& line, std::string_view word) const {
  const auto found = members.find(line.asn(word));
  if (found == members.end()) line.fail("no router belongs to AS {}", word);
  return found->second;
}

}  // namespace kestrel::lab
