#include "lab/generate/as_graph.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <bitset>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <numeric>
#include <ranges>

#include "lab/scenario/line.hpp"

namespace kestrel::lab {
namespace {

class AsGraph {
 public:
  AsGraph(std::string_view file, std::string_view text) : file_{file} {
    if (text.starts_with("BZh") || text.starts_with("\x1f\x8b")) {
      refuse("{} is compressed; unpack it first", file);
    }
    for_each_line(file, text, [&](const Line& line) { add(line); });
    if (relations_.empty()) refuse("{} lists no relationship", file);
  }

  [[nodiscard]] ScenarioText topology(std::size_t largest) const {
    std::vector<Index> order = ranking();
    if (largest > 0 && largest < order.size()) order.resize(largest);
    if (order.size() > max_routers) {
      refuse("{} has {} ASes, and a scenario may have {} routers; choose some with --largest",
             file_, order.size(), max_routers);
    }
    ScenarioText text;
    std::vector<bool> is_chosen(ases_.size());
    for (const Index as : order) {
      is_chosen[as] = true;
      text.routers += fmt::format("as{0} {0}\n", ases_[as].number);
    }
    for (const auto& [a, b, is_transit, line] : relations_) {
      if (!is_chosen[a] || !is_chosen[b]) continue;
      text.sessions += fmt::format("as{} as{} {}\n", ases_[a].number, ases_[b].number,
                                   is_transit ? "provider-of" : "peer");
    }
    if (text.sessions.empty()) {
      refuse("the {} largest ASes of {} have no relationship with each other", order.size(), file_);
    }
    return text;
  }

 private:
  using Index = std::uint32_t;
  struct As {
    std::uint32_t number = 0;
    std::vector<Index> providers;
    std::vector<Index> customers;
    std::size_t neighbors = 0;
  };
  struct Relation {
    Index a = 0;
    Index b = 0;
    bool is_transit = false;  // which a sells to b
    std::size_t line = 0;
  };

  void add(const Line& line) {
    const std::string whole{line.words.front().begin(), line.words.back().end()};
    std::vector<std::string> fields;
    boost::split(fields, whole, [](char letter) { return letter == '|'; });
    for (std::string& field : fields) boost::trim(field);
    if (fields.size() != 3 && fields.size() != 4) {
      line.fail("expected PROVIDER|CUSTOMER|-1 or PEER|PEER|0, and at most one more field");
    }
    const Relation relation{index_of(line, fields[0]), index_of(line, fields[1]), fields[2] == "-1",
                            line.position};
    const auto [a, b, is_transit, position] = relation;
    if (!is_transit && fields[2] != "0") {
      line.fail("{:?} is not -1, for a provider and its customer, or 0, for peers", fields[2]);
    }
    if (a == b) line.fail("AS {} cannot be its own neighbor", ases_[a].number);
    const auto [known, is_new] = places_.try_emplace(std::minmax(a, b), relations_.size());
    if (!is_new) {
      const Relation& earlier = relations_[known->second];
      if (earlier.is_transit == is_transit && (!is_transit || earlier.a == a)) return;
      line.fail("line {} gives AS {} and AS {} another relationship", earlier.line, ases_[a].number,
                ases_[b].number);
    }
    relations_.push_back(relation);
    ++ases_[a].neighbors;
    ++ases_[b].neighbors;
    if (!is_transit) return;
    ases_[a].customers.push_back(b);
    ases_[b].providers.push_back(a);
  }

  Index index_of(const Line& line, std::string_view field) {
    const std::uint32_t number = std::to_underlying(line.asn(field));
    const auto [entry, is_new] = indexes_.try_emplace(number, ases_.size());
    if (is_new) ases_.push_back({number});
    if (ases_.size() > max_graph_ases) line.fail("more than {} ASes", max_graph_ases);
    return entry->second;
  }

  // Each AS comes after all its customers.
  [[nodiscard]] std::vector<Index> from_the_edge() const {
    std::vector<std::size_t> unplaced(ases_.size());  // customers
    std::vector<Index> order;
    for (Index as = 0; as < ases_.size(); ++as) {
      unplaced[as] = ases_[as].customers.size();
      if (unplaced[as] == 0) order.push_back(as);
    }
    for (std::size_t next = 0; next < order.size(); ++next) {
      for (const Index provider : ases_[order[next]].providers) {
        if (--unplaced[provider] == 0) order.push_back(provider);
      }
    }
    if (order.size() < ases_.size()) refuse_cycle(unplaced);
    return order;
  }

  // Every AS that is left has a customer that is left, so a walk down comes round.
  [[noreturn]] void refuse_cycle(const std::vector<std::size_t>& unplaced) const {
    constexpr std::size_t most_named = 50;
    const auto is_left = [&](Index as) { return unplaced[as] > 0; };
    std::vector<std::uint32_t> walk;
    std::vector<bool> is_visited(ases_.size());
    Index as = 0;
    while (!is_left(as)) ++as;
    for (; !is_visited[as]; as = *std::ranges::find_if(ases_[as].customers, is_left)) {
      is_visited[as] = true;
      walk.push_back(ases_[as].number);
    }
    const std::span cycle{std::ranges::find(walk, ases_[as].number), walk.end()};
    refuse("{} has a cycle of {} providers, each selling transit to the next: {}{} > {}", file_,
           cycle.size(), fmt::join(cycle | std::views::take(most_named), " > "),
           cycle.size() > most_named ? " > ..." : "", cycle.front());
  }

  // An AS's cone is itself and its customers' cones. They overlap, so they are sets, which are
  // built for a block of ASes at a time to bound the memory.
  [[nodiscard]] std::vector<std::size_t> cone_sizes() const {
    constexpr std::size_t block = 1024;
    const std::vector<Index> order = from_the_edge();
    std::vector<std::size_t> sizes(ases_.size());
    std::vector<std::bitset<block>> cones(ases_.size());
    for (std::size_t first = 0; first < order.size(); first += block) {
      for (std::size_t place = first; place < order.size(); ++place) {
        const Index as = order[place];
        if (place - first < block) cones[as].set(place - first);
        if (cones[as].none()) continue;
        sizes[as] += cones[as].count();
        for (const Index provider : ases_[as].providers) cones[provider] |= cones[as];
        cones[as].reset();
      }
    }
    return sizes;
  }

  // A provider's cone is larger than its customer's, so whoever is chosen keeps its providers.
  [[nodiscard]] std::vector<Index> ranking() const {
    const std::vector<std::size_t> cones = cone_sizes();
    std::vector<Index> order(ases_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, std::greater{}, [&](Index as) {
      return std::tuple{cones[as], ases_[as].neighbors, ~ases_[as].number};
    });
    return order;
  }

  std::string_view file_;
  std::vector<As> ases_;
  boost::unordered_flat_map<std::uint32_t, Index> indexes_;
  std::vector<Relation> relations_;
  boost::unordered_flat_map<std::pair<Index, Index>, std::size_t> places_;  // in relations_
};

}  // namespace

ScenarioText as_graph_topology(std::string_view file, std::string_view text, std::size_t largest) {
  return AsGraph{file, text}.topology(largest);
}

}  // namespace kestrel::lab
