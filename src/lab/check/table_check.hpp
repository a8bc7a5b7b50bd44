#pragma once

#include "lab/check/oracle.hpp"
#include "lab/check/path_rules.hpp"
#include "lab/check/prefix_directory.hpp"

namespace kestrel::lab {

// Compares one router's table, fed to it in pieces, with the oracle's.
class TableCheck {
 public:
  TableCheck(const Oracle& oracle, const PathRules& rules, const PrefixDirectory& directory,
             RouterIndex router);

  void add(const RouteGroup& routes);
  // Call once, after the whole table.
  Findings finish();
  [[nodiscard]] std::uint64_t routes_seen() const { return routes_seen_; }

 private:
  [[nodiscard]] bool is_expected(OriginClass origins, const RouteGroup& routes) const;
  [[nodiscard]] std::string describe_expected(PrefixIndex prefix) const;
  void report(const PrefixDirectory::Found& prefix, const RouteGroup& routes, bool is_repeat);

  const Oracle& oracle_;
  const PathRules& rules_;
  const PrefixDirectory& directory_;
  const Scenario& scenario_;
  RouterIndex router_;
  std::vector<bool> seen_;
  std::vector<PrefixDirectory::Found> found_;
  std::uint64_t routes_seen_ = 0;
  std::uint64_t routes_right_ = 0;
  Findings findings_;
};

}  // namespace kestrel::lab
