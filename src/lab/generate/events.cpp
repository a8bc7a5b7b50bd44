#include <fmt/format.h>
#include <array>

#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "lab/generate/parts.hpp"

namespace kestrel::lab {
namespace {

// The prefixes of a member and of all its direct and indirect customers.
std::size_t cone_size(const Scenario& scenario, MemberIndex top) {
  std::set<MemberIndex> cone{top};
  std::size_t prefixes = 0;
  // Customers are ranked after their providers, so the walk reaches each member that it adds.
  for (const MemberIndex member : cone) {
    prefixes += scenario.members[member].originations.size();
    for (const RouterIndex router : scenario.members[member].routers) {
      for (const Link& link : scenario.routers[router].links) {
        if (link.relationship != Relationship::customer) continue;
        cone.insert(scenario.routers[link.neighbor].member);
      }
    }
  }
  return prefixes;
}

class EventWriter {
 public:
  EventWriter(const Recipe& recipe, Random& random, const Scenario& scenario)
      : recipe_{recipe}, random_{random}, scenario_{scenario}, members_(scenario.members.size()) {
    std::iota(members_.begin(), members_.end(), 0);
    // On the Internet about 0.4% of the table changes at all in five minutes.
    for (std::size_t count = 0; count <= scenario.originations.size() / 250; ++count) {
      const MemberIndex member = random.pick(scenario.originations).member;
      flappers_.emplace_back(member, random.below(owned(member)));
    }
  }

  std::string write() {
    for (std::uint32_t round = 0; round < recipe_.rounds; ++round) {
      for (const Victim victim : recipe_.cuts) add_cut(victim, round);
    }
    constexpr std::uint32_t faults_between_checks = 10;
    for (std::uint32_t done = 0; done < recipe_.random_faults; done += faults_between_checks) {
      add_random_faults(std::min(faults_between_checks, recipe_.random_faults - done));
    }
    std::string text;
    for (const auto& [time, line] : lines_) text += fmt::format("{:.3f} {}\n", time, line);
    return text;
  }

 private:
  [[nodiscard]] std::size_t owned(MemberIndex member) const {
    return scenario_.members[member].originations.size();
  }
  [[nodiscard]] std::uint32_t asn(MemberIndex member) const {
    return std::to_underlying(scenario_.members[member].asn);
  }

  // Each round takes another small member, starting with the largest that qualifies.
  [[nodiscard]] MemberIndex choose(Victim victim, std::uint32_t round) const {
    if (victim == Victim::carrier) {
      std::vector<std::size_t> sizes(members_.size());
      for (const MemberIndex member : members_) sizes[member] = cone_size(scenario_, member);
      return static_cast<MemberIndex>(std::ranges::max_element(sizes) - sizes.begin());
    }
    if (victim == Victim::large || victim == Victim::withdrawal) return members_.back();
    std::vector<MemberIndex> order = members_;
    std::erase_if(order, [&](MemberIndex member) { return owned(member) == 0; });
    if (victim == Victim::prefix) return order[order.size() - 1 - round % order.size()];
    std::ranges::stable_sort(order, std::greater{}, [&](auto member) { return owned(member); });
    const MemberIndex smallest = order.back();
    std::erase_if(order,
                  [&](auto member) { return owned(member) > scenario_.prefixes.size() / 100; });
    return order.empty() ? smallest : order[round % order.size()];
  }

  void add_cut(Victim victim, std::uint32_t round) {
    if (victim == Victim::partition || victim == Victim::brief_partition) {
      add_partition(victim == Victim::brief_partition);
      return;
    }
    const MemberIndex member = choose(victim, round);
    const std::uint32_t target = asn(member);
    if (victim == Victim::prefix || victim == Victim::withdrawal) {
      const std::size_t count = victim == Victim::prefix ? 1 : owned(member);
      for (const char* verb : {"withdraw", "announce"}) {
        lines_.emplace(now_, fmt::format("{} {} 0 {}", verb, target, count));
        add_check(0);
      }
      return;
    }
    add_outage(fmt::format("{}-member {}", recipe_.reset ? "reset" : "cut", target),
               fmt::format("restore-member {}", target));
  }

  void add_partition(bool heals_unchecked) {
    std::vector<std::uint32_t> side;
    side.reserve(members_.size());
    for (const MemberIndex member : members_) side.push_back(asn(member));
    random_.shuffle(side);
    side.resize(std::max<std::size_t>(1, side.size() * 3 / 13));
    std::ranges::sort(side);
    const std::string cut = fmt::format("partition {}", fmt::join(side, ","));
    if (!heals_unchecked) {
      add_outage(cut, "heal");
      return;
    }
    const double heal = churn_lead() + recipe_.heal_after;
    lines_.emplace(now_ + churn_lead(), cut);
    lines_.emplace(now_ + heal, "heal");
    add_churn(churn_length());
    add_check(std::max(heal, churn_length()));
  }

  void add_outage(const std::string& cut, const std::string& restore) {
    if (recipe_.brief) wait_until_outages_are_forgotten();
    lines_.emplace(now_ + churn_lead(), cut);
    add_churn(churn_length());
    add_check(churn_length(), recipe_.brief ? "check-routes" : "check");
    lines_.emplace(now_, restore);
    add_check(0);
  }

  // A link with two outages in 10 s, or three in a minute, counts as poor and returns late.
  void wait_until_outages_are_forgotten() {
    now_ = std::max({now_, outages_[0] + 11, outages_[1] + 61});
    outages_ = {now_, outages_[0]};
  }

  // The churn is already running when the cut comes.
  [[nodiscard]] double churn_lead() const { return recipe_.churn_rate > 0 ? 1 : 0; }
  [[nodiscard]] double churn_length() const { return churn_lead() * (1 + recipe_.churn_seconds); }

  // Overlapping faults, some shorter than a hold time. Some still last at the first check.
  void add_random_faults(std::uint32_t count) {
    const double length = recipe_.churn_seconds;
    std::vector<std::string> undo_later;
    for (std::uint32_t fault = 0; fault < count; ++fault) {
      const auto [action, undo] = pick_fault();
      const double start = random_.fraction() * length;
      const double end = start + random_.fraction() * length;
      lines_.emplace(now_ + start, action);
      if (end < length) {
        lines_.emplace(now_ + end, undo);
      } else {
        undo_later.push_back(undo);
      }
    }
    add_churn(length);
    add_check(length);
    for (const auto& undo : undo_later) lines_.emplace(now_, undo);
    add_check(0);
  }

  std::pair<std::string, std::string> pick_fault() {
    const auto [a, b] = random_.pick(scenario_.sessions);
    const std::string& router = scenario_.routers[a].name;
    const std::string link = router + " " + scenario_.routers[b].name;
    const std::string member = std::to_string(asn(scenario_.routers[b].member));
    switch (random_.below(7)) {
      case 0:
        return {"cut-member " + member, "restore-member " + member};
      case 1:
        return {"reset-member " + member, "restore-member " + member};
      case 2:
        return {"cut-link " + link, "restore-link " + link};
      case 3:
        return {fmt::format("partition {},{}", member, asn(random_.pick(members_))), "heal"};
      case 4:
        return {"kill " + router, "start " + router};
      case 5:
        return {"pause " + router, "resume " + router};
      default:
        return {"slow " + link + " 100000", "slow " + link + " 0"};
    }
  }

  void add_churn(double length) {
    if (recipe_.churn_rate <= 0) return;
    for (auto count = std::lround(length * recipe_.churn_rate); count > 0; --count) {
      const auto flapper = flappers_[random_.zipf(flappers_.size())];
      const bool withdraws = down_.insert(flapper).second;
      if (!withdraws) down_.erase(flapper);
      lines_.emplace(now_ + length - static_cast<double>(count) / recipe_.churn_rate * 0.999,
                     fmt::format("{} {} {} 1", withdraws ? "withdraw" : "announce",
                                 asn(flapper.first), flapper.second));
    }
    const MemberIndex member = random_.pick(scenario_.originations).member;
    const std::size_t size = std::min<std::size_t>(recipe_.burst, owned(member) / 4);
    if (size == 0) return;
    const double start = now_ + random_.fraction() * length * 0.8;
    lines_.emplace(start, fmt::format("withdraw {} 0 {}", asn(member), size));
    lines_.emplace(start + length * 0.15, fmt::format("announce {} 0 {}", asn(member), size));
  }

  void add_check(double after, const char* verb = "check") {
    lines_.emplace(now_ + after, verb);
    now_ += after + 1;
  }

  using Flapper = std::pair<MemberIndex, std::uint32_t>;

  const Recipe& recipe_;
  Random& random_;
  const Scenario& scenario_;
  std::vector<MemberIndex> members_;
  std::vector<Flapper> flappers_;
  std::set<Flapper> down_;
  std::multimap<double, std::string> lines_;
  double now_ = 1;
  std::array<double, 2> outages_{-100, -100};  // when the last two began, the latest first
};

}  // namespace

std::string generate_events(const Recipe& recipe, Random& random, const Scenario& scenario) {
  return EventWriter{recipe, random, scenario}.write();
}

}  // namespace kestrel::lab
