#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "lab/check/latitude.hpp"
#include "lab/check/path_rules.hpp"

namespace kestrel::lab {

// Compares one router's table, fed to it in pieces, with the oracle's, and says what is wrong.
class TableCheck {
 public:
  // `latitude` is null unless a link is lossy.
  TableCheck(const Oracle& oracle, const PathRules& rules, RouterIndex router,
             const Latitude* latitude = nullptr);

  void add(const AlikeRoutes& routes);
  // Call once, after the whole table.
  Findings finish();
  [[nodiscard]] std::uint64_t routes_seen() const { return routes_seen_; }

 private:
  struct Verdict {
    OriginClass origins = 0;
    TailIndex tail = 0;
    bool is_right = false;
  };

  void add(const Prefix& prefix, const AlikeRoutes& routes);
  [[nodiscard]] bool is_tolerated(OriginClass origins, TailIndex tail,
                                  const AlikeRoutes& routes) const;
  [[nodiscard]] std::vector<Asn> expected_path(OriginClass origins, TailIndex tail) const;
  [[nodiscard]] std::string describe_expected(OriginClass origins, TailIndex tail) const;

  const Oracle& oracle_;
  const PathRules& rules_;
  const Latitude* latitude_;
  const Scenario& scenario_;
  RouterIndex router_;
  std::vector<bool> seen_;
  std::uint64_t routes_seen_ = 0;
  Findings findings_;
  // Of the group at hand, whose prefixes are mostly alike.
  std::optional<Verdict> verdict_;
  std::optional<Flaw> flaw_;
};

// Finds only the loops and leaks in a table, which takes no look-up of its prefixes.
class PathCheck {
 public:
  PathCheck(const PathRules& rules, const Scenario& scenario, RouterIndex router)
      : rules_{rules}, scenario_{scenario}, router_{router} {}

  void add(const AlikeRoutes& routes);
  // Each path counts once.
  [[nodiscard]] const Findings& findings() const { return findings_; }

 private:
  const PathRules& rules_;
  const Scenario& scenario_;
  RouterIndex router_;
  boost::unordered_flat_set<std::vector<Asn>> seen_;
  std::vector<Asn> path_;
  Findings findings_;
};

}  // namespace kestrel::lab
