#pragma once

#include <map>
#include <set>

#include "core/fib/network_view.hpp"

namespace kestrel {

// Keeps our routes from locking out the callers of a range, whose addresses we cannot know ahead.
//
// A small table has copies of the host's routes into the ranges, and a rule picks it for the host's
// own TCP packets from our listening port. A port serves where a socket's mark would not, since
// rp_filter judges the caller's SYN by the same rule. An ARP request has no port, so where
// rp_filter would drop one for a route of ours, that route gets a copy of the subnet's and a rule
// for it.
//
// The host's route beats all of ours, unless it is a default. That beats only those that lead
// nowhere, since a caller may well depend on a learned route. The table and the rule exist only
// while they make a difference, as any rule slows Linux's forwarding.
class CallerRoutes {
 public:
  // What the kernel is to have from us for a prefix.
  struct Ours {
    enum class Kind : std::uint8_t { nothing, forwarding, blackhole, unreachable };

    Kind kind{};
    unsigned link{};  // of its gateway

    bool operator==(const Ours&) const = default;
  };

  void configure(std::vector<Prefix> ranges, std::vector<Endpoint> listening);
  // Returns the prefixes that concern() has begun to cover.
  std::vector<Prefix> survey(const NetworkView& view);
  // Whether note() must hear of it.
  [[nodiscard]] bool concern(const Prefix& prefix) const;
  void note(const NetworkView& view, const Prefix& prefix, Ours ours);

  void doubt() { is_doubtful_ = must_review_ = true; }  // the kernel may have lost any of it
  [[nodiscard]] bool has_requests() const { return must_review_ || !changed_.empty(); }
  void add_requests(KernelBatch& batch);

 private:
  // A part of a range, and the host's route over all of it.
  struct Area {
    Exemption way;
    unsigned length = 0;  // of that route. Ours are passed over if they are shorter
    bool is_default = false;
    RpFilter rp_filter = RpFilter::off;  // only if that route is for an IPv4 subnet
    Prefix subnet{};

    bool operator==(const Area&) const = default;
  };

  static Area area_for(const NetworkView& view, const Prefix& prefix);
  void add_area(const NetworkView& view, const Prefix& prefix) {
    areas_[prefix] = area_for(view, prefix);
  }
  void survey_crowded(const NetworkView& view, const Prefix& range);
  void add_areas_under(const NetworkView& view, const Prefix& range, const Prefix& prefix,
                       Ours ours);
  void judge(const Prefix& prefix, Ours ours);
  void judge_those_overlapping(const Prefix& area, bool learned_too);
  static bool takes_from(const Area& area, const Prefix& prefix, Ours ours);
  static bool stops_arp(const Area& area, const Prefix& prefix, Ours ours);
  [[nodiscard]] std::optional<Exemption> wanted_for(const Prefix& prefix) const;
  void request_rules(KernelBatch& batch);

  std::vector<Prefix> ranges_;
  std::vector<Endpoint> listening_;
  PerFamily<std::optional<std::uint32_t>> priority_;
  std::map<Prefix, Area> areas_;
  // Ranges with very many routes of the host. They have areas only where one of ours takes callers.
  std::set<Prefix> crowded_;
  std::vector<Prefix> outermost_;  // of both
  std::map<Prefix, Ours> ours_;
  std::set<Prefix> dead_ends_;          // of those
  PerFamily<std::set<Prefix>> taking_;  // those of ours that take callers
  std::set<Prefix> stopping_arp_;       // of those
  std::set<Prefix> changed_;
  std::map<Prefix, Exemption> written_;
  std::set<CallersRule> rules_;
  bool must_review_ = false;
  bool must_review_rules_ = false;
  bool is_doubtful_ = false;
};

}  // namespace kestrel
