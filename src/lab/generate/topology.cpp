#include <map>
#include <set>

#include "lab/generate/parts.hpp"
#include "lab/support/refusal.hpp"

// Members are ranked. The first few are the core, which peer with each other and buy from nobody;
// every other member buys transit from members ranked before it, so that all can reach all.

namespace kestrel::lab {
namespace {

constexpr std::size_t min_sessions = 3;
constexpr std::size_t max_sessions = 40;
constexpr std::size_t max_member_size = 20;
constexpr std::size_t chain_width = 8;  // a chain's member buys from the few just before it
constexpr unsigned max_attempts = 200;

class TopologyBuilder {
 public:
  TopologyBuilder(const Recipe& recipe, Random& random, ScenarioText& text)
      : recipe_{recipe},
        random_{random},
        text_{text},
        members_(recipe.members > 0 ? recipe.members : std::max(2U, recipe.routers / 4)),
        core_{std::clamp<std::size_t>(members_.size() / 50, 2, 12)},
        carriers_{recipe.shape == Shape::chain ? members_.size()
                                               : std::max(core_ + 1, members_.size() / 6)} {}

  void build() {
    add_routers();
    for (MemberIndex member = 0; member < members_.size(); ++member) join(member);
    for (RouterIndex router = 0; router < routers_.size(); ++router) top_up(router, min_sessions);
    for (RouterIndex router = 0; router < routers_.size(); ++router) top_up_in_turn(router);
    for (MemberIndex member = 0; member < core_; ++member) {
      top_up(members_[member][0], std::min(max_sessions, routers_.size() / 3));
    }
    const std::size_t wanted = routers_.size() * (recipe_.shape == Shape::dense ? 15 : 6) / 2;
    for (std::size_t attempt = 0; sessions_ < wanted && attempt < wanted * 20; ++attempt) {
      add_session_for(random_.below(routers_.size()));
    }
  }

 private:
  struct Node {
    MemberIndex member = 0;
    std::string name;
    std::set<RouterIndex> neighbors;
  };

  void add_routers() {
    if (recipe_.routers < members_.size() || recipe_.routers > members_.size() * max_member_size) {
      refuse("{} routers do not fit {} members, which have 1 to {} each", recipe_.routers,
             members_.size(), max_member_size);
    }
    std::vector<std::size_t> sizes(members_.size(), 1);
    for (std::size_t placed = sizes.size(); placed < recipe_.routers;) {
      const auto rank = std::pow(random_.fraction(), 1.2) * static_cast<double>(sizes.size());
      std::size_t& size = sizes[static_cast<std::size_t>(rank)];
      if (size == max_member_size) continue;
      ++size;
      ++placed;
    }
    for (MemberIndex member = 0; member < members_.size(); ++member) {
      // Every other member has a four-byte number.
      const std::uint32_t asn = member % 2 == 0 ? 1000 + member : 4'200'000'000 + member;
      for (std::size_t number = 0; number < sizes[member]; ++number) {
        const auto router = static_cast<RouterIndex>(routers_.size());
        routers_.push_back({member, fmt::format("m{}r{}", member, number)});
        text_.routers += fmt::format("{} {}\n", routers_.back().name, asn);
        for (const RouterIndex other : members_[member]) write(other, router, "internal");
        members_[member].push_back(router);
      }
    }
  }

  void join(MemberIndex member) {
    if (member < core_) {
      for (MemberIndex other = 0; other < member; ++other) {
        connect(least_busy(other), least_busy(member), false);
      }
      return;
    }
    const unsigned wanted = random_.chance(0.15) ? 1 : 2 + random_.below(2);
    unsigned bought = 0;
    for (unsigned attempt = 0; bought < wanted && attempt < max_attempts; ++attempt) {
      if (connect(border_of(pick_provider(member)), least_busy(member), true)) ++bought;
    }
    // The carriers are full, so anyone ranked higher must do.
    for (MemberIndex other = member; bought == 0 && other-- > 0;) {
      if (connect(least_busy(other), least_busy(member), true)) ++bought;
    }
    if (bought == 0) refuse("the routers have no sessions left for transit; use more members");
  }

  void top_up(RouterIndex router, std::size_t sessions) {
    for (unsigned attempt = 0;
         routers_[router].neighbors.size() < sessions && attempt < max_attempts * sessions;
         ++attempt) {
      add_session_for(router);
    }
  }

  // Among few members, chance may never pick a router that is left.
  void top_up_in_turn(RouterIndex router) {
    for (RouterIndex other = 0; other < routers_.size(); ++other) {
      if (routers_[router].neighbors.size() >= min_sessions) return;
      connect(router, other, std::max(routers_[router].member, routers_[other].member) >= core_);
    }
  }

  void add_session_for(RouterIndex router) {
    const MemberIndex member = routers_[router].member;
    if (member >= core_ && random_.chance(0.5)) {
      connect(border_of(pick_provider(member)), router, true);
      return;
    }
    const MemberIndex other = pick_partner(member);
    const bool sells = member < carriers_ && other >= carriers_;
    if (other < core_ && member >= core_) return;  // the core peers only with its own kind
    connect(router, border_of(other), sells || (member < core_ && other >= core_));
  }

  MemberIndex pick_provider(MemberIndex member) {
    if (recipe_.shape == Shape::chain) {
      return member - 1 - random_.below(std::min<std::size_t>(member, chain_width));
    }
    const std::size_t choices = std::min<std::size_t>(member, carriers_);
    return random_.chance(0.5) ? random_.zipf(choices) : random_.below(choices);
  }

  MemberIndex pick_partner(MemberIndex member) {
    if (recipe_.shape != Shape::chain) return random_.below(members_.size());
    return std::min<MemberIndex>(member + random_.below(2 * chain_width), members_.size() - 1);
  }

  // A member's first router is its hub, and takes half of its sessions while it has room.
  RouterIndex border_of(MemberIndex member) {
    return random_.chance(0.5) ? members_[member][0] : random_.pick(members_[member]);
  }

  [[nodiscard]] RouterIndex least_busy(MemberIndex member) const {
    return std::ranges::min(members_[member], {},
                            [&](RouterIndex router) { return routers_[router].neighbors.size(); });
  }

  // Two members keep the relationship of their first session.
  bool connect(RouterIndex a, RouterIndex b, bool transit) {
    if (routers_[a].member > routers_[b].member) std::swap(a, b);
    const Node& upper = routers_[a];
    const Node& lower = routers_[b];
    if (upper.member == lower.member || upper.neighbors.contains(b) ||
        std::max(upper.neighbors.size(), lower.neighbors.size()) >= max_sessions) {
      return false;
    }
    const auto agreed = sells_transit_.try_emplace({upper.member, lower.member}, transit).first;
    write(a, b, agreed->second ? "provider-of" : "peer");
    return true;
  }

  void write(RouterIndex a, RouterIndex b, std::string_view kind) {
    routers_[a].neighbors.insert(b);
    routers_[b].neighbors.insert(a);
    text_.sessions += fmt::format("{} {} {}\n", routers_[a].name, routers_[b].name, kind);
    ++sessions_;
  }

  const Recipe& recipe_;
  Random& random_;
  ScenarioText& text_;
  std::vector<std::vector<RouterIndex>> members_;
  std::size_t core_;
  std::size_t carriers_;  // the members that sell transit, the core included
  std::vector<Node> routers_;
  std::map<std::pair<MemberIndex, MemberIndex>, bool> sells_transit_;
  std::size_t sessions_ = 0;
};

}  // namespace

void generate_topology(const Recipe& recipe, Random& random, ScenarioText& text) {
  TopologyBuilder{recipe, random, text}.build();
}

}  // namespace kestrel::lab
