// The part of Writer that makes resilient groups.

#include <linux/rtnetlink.h>

#include <algorithm>
#include <map>
#include <set>
#include <system_error>

#include "shell/netlink/writer.hpp"

namespace kestrel::kernel {
namespace {

nexthop_grp group_entry(NexthopId id, std::uint8_t weight) {
  return {.id = std::to_underlying(id), .weight = static_cast<std::uint8_t>(weight - 1)};
}

// A resilient group deals out its buckets by weight, and again when a member goes, by our request
// or with its link's carrier. A lone bucket goes to the member at which the running weight reaches
// half. So a backup gets none beside the ECMP members, or beside both a member and its latch.
// The latch gets the bucket, since a connected socket keeps its route until that object is freed.
std::vector<nexthop_grp> entries_of(const NexthopRequest& group, const Buckets& buckets) {
  if (group.latch != no_nexthop) {
    return {group_entry(group.ecmp_set.front(), 2), group_entry(group.latch, 3),
            group_entry(group.backup, 4)};
  }
  std::vector<nexthop_grp> entries;
  const auto weigh = group.weights.empty() ? weights_for : exact_weights_for;
  std::ranges::transform(group.ecmp_set, weigh(buckets, group.ecmp_set.size()),
                         std::back_inserter(entries), group_entry);
  if (group.backup != no_nexthop) entries.push_back(group_entry(group.backup, backup_weight));
  return entries;
}

}  // namespace

// The reverse of entries_of(), for a group that may have lost some.
std::vector<NexthopId> members_in_use(const NexthopMessage& group) {
  constexpr unsigned heaviest_beside_a_latch = 4;
  const std::vector<NexthopId>& members = group.nexthop.members;
  if (std::ranges::max(group.weights) <= heaviest_beside_a_latch)
    return {members.size() == 3 ? members[1] : members.back()};
  return {members.begin(), members.end() - (group.weights.back() == backup_weight ? 1 : 0)};
}

int Writer::write_group(const NexthopRequest& wanted) {
  const auto is_created = [&](NexthopId id) { return created_.contains(id); };
  if (!std::ranges::all_of(wanted.members(), is_created)) return ENETUNREACH;
  const std::size_t sharers = wanted.ecmp_set.size();
  const bool is_modeled =
      wanted.model != no_nexthop && !is_created(wanted.id) && is_created(wanted.filler);
  Buckets buckets = is_modeled ? buckets_from_model(wanted) : Buckets{};
  if (buckets.empty()) {
    buckets = deal_buckets(Buckets(sharers == 1 ? 1 : usual_buckets, no_owner), sharers, {},
                           {wanted.weights});
    std::ranges::reverse(buckets);  // as Linux deals them
  } else {
    for (const std::vector<WeightedMember>& step : steps_to(buckets)) {
      std::vector<nexthop_grp> entries;
      entries.reserve(step.size());
      for (const auto& [place, weight] : step) {
        entries.push_back(
            group_entry(place == no_owner ? wanted.filler : wanted.ecmp_set[place], weight));
      }
      if (const int error = send_group(wanted.id, entries, buckets.size())) return error;
    }
  }
  if (sharers > 1) {
    std::vector<NexthopId>& owners = dealt_[wanted.id] = {};
    for (const std::size_t place : buckets) owners.push_back(wanted.ecmp_set[place]);
  }
  return send_group(wanted.id, entries_of(wanted, buckets), buckets.size());
}

// An earlier run had other objects for the same gateways.
Buckets Writer::buckets_from_model(const NexthopRequest& wanted) {
  const std::vector<NexthopId> owners = bucket_owners(wanted.model);
  if (owners.size() < wanted.ecmp_set.size()) return {};
  std::set<NexthopId> unmatched{owners.begin(), owners.end()};
  std::map<NexthopId, std::size_t> places;
  std::multimap<Gateway, std::size_t> newcomers;
  for (std::size_t place = 0; const NexthopId id : wanted.ecmp_set) {
    if (unmatched.erase(id) > 0) {
      places[id] = place;
    } else if (const std::optional<NexthopMessage> object = find(id)) {
      newcomers.emplace(object->nexthop.gateway, place);
    }
    ++place;
  }
  for (const NexthopId id : unmatched) {
    const std::optional<NexthopMessage> object = find(id);
    const auto same = newcomers.extract(object ? object->nexthop.gateway : Gateway{});
    places[id] = same ? same.mapped() : no_owner;
  }
  Buckets buckets;
  buckets.reserve(owners.size());
  for (const NexthopId id : owners) buckets.push_back(places.at(id));
  std::vector<std::size_t> loose;
  if (const auto dealt = dealt_.find(wanted.model); dealt != dealt_.end()) {
    for (std::size_t index = 0; index < std::min(owners.size(), dealt->second.size()); ++index) {
      if (owners[index] != dealt->second[index]) loose.push_back(index);
    }
  }
  return deal_buckets(std::move(buckets), wanted.ecmp_set.size(), loose,
                      {wanted.weights, wanted.is_reweighed});
}

std::vector<NexthopId> Writer::bucket_owners(NexthopId group) try {
  std::vector<NexthopId> owners;
  netlink_.start<nhmsg>(RTM_GETNEXTHOPBUCKET, NLM_F_DUMP);
  netlink_.put_value(NHA_ID, group);
  netlink_.list([&](const nlmsghdr& message) { owners.push_back(read_bucket_owner(message)); });
  return owners;
} catch (const std::system_error&) {
  return {};  // it has gone with its last member
}

// An object that is gone took its routes along, so it must not come back unnoticed.
int Writer::send_group(NexthopId id, std::span<const nexthop_grp> members, std::size_t buckets) {
  const bool is_new = !created_.contains(id);
  netlink_.start<nhmsg>(RTM_NEWNEXTHOP, is_new ? NLM_F_CREATE | NLM_F_EXCL : NLM_F_REPLACE)
      .nh_protocol = config_.protocol;
  netlink_.put_value(NHA_ID, id);
  netlink_.put(NHA_GROUP,
               Bytes{reinterpret_cast<const std::uint8_t*>(members.data()), members.size_bytes()});
  netlink_.put_value<std::uint16_t>(NHA_GROUP_TYPE, NEXTHOP_GRP_TYPE_RES);
  const std::size_t settings = netlink_.begin_nest(NHA_RES_GROUP);
  if (is_new) netlink_.put_value(NHA_RES_GROUP_BUCKETS, static_cast<std::uint16_t>(buckets));
  // Or a busy bucket would ignore a tip.
  netlink_.put_value<std::uint32_t>(NHA_RES_GROUP_IDLE_TIMER, 0);
  netlink_.end_nest(settings);
  const int error = send_one();
  if (error == 0) created_.insert(id);
  return error;
}

}  // namespace kestrel::kernel
