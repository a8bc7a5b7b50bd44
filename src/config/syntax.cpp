#include "config/syntax.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/container/static_vector.hpp>

#include "base/number.hpp"
#include "config/error.hpp"

namespace kestrel::config {

Prefix parse_prefix(std::string_view text) {
  const auto prefix = Prefix::parse(text);
  if (!prefix) throw Error{prefix.error()};
  return *prefix;
}

void parse_community(std::string_view text, std::vector<Community>& communities,
                     std::vector<LargeCommunity>& large_communities) {
  std::vector<std::uint32_t> f;
  for (std::string_view rest = text;;) {
    const auto colon = rest.find(':');
    const auto n = parse_number<std::uint32_t>(rest.substr(0, colon));
    if (!n) throw Error{excerpt(text) + " is not a community"};
    f.push_back(*n);
    if (colon == std::string_view::npos) break;
    rest.remove_prefix(colon + 1);
  }
  if (f.size() == 3)
    large_communities.push_back({f[0], f[1], f[2]});
  else if (f.size() == 2 && f[0] <= 0xffff && f[1] <= 0xffff)
    communities.push_back(Community{f[0] << 16U | f[1]});
  else
    throw Error{excerpt(text) + " is not a community"};
}

}  // namespace kestrel::config
