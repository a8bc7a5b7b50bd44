#include "shell/netlink/ownership.hpp"

#include <fmt/format.h>
#include <linux/fib_rules.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <sys/un.h>

#include <map>
#include <set>
#include <stdexcept>

#include "shell/io/system_error.hpp"
#include "shell/netlink/listing.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/name_tag.hpp"
#include "shell/netlink/writer.hpp"

namespace kestrel::kernel {
namespace {

constexpr int most_passes = 20;

// With so many routes, an object is worth a walk of any table.
constexpr std::size_t many_routes = 30'000;
// A stop has little memory to spare. But after each removal, Linux lists IPv6 from its root again.
constexpr std::size_t names_at_a_time = 32'768;

struct Name {
  Prefix prefix;
  std::uint8_t type_of_service = 0;
  std::uint32_t metric = 0;
  std::uint32_t table = 0;
};

struct Leftovers {
  std::set<NexthopId> with_our_protocol{no_nexthop};
  std::vector<NexthopMessage> nexthops;  // those of them that may be removed
  std::map<NexthopId, std::size_t> routes_on;
  std::size_t route_count = 0;
  bool complete = true;
  std::vector<FileDescriptor> locks;  // on the ranges that an earlier run had
};

// An abstract socket's name lives as long as its process, and in one network namespace.
FileDescriptor try_lock(const std::string& name) {
  FileDescriptor socket{checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, &address.sun_path[1]);
  const int result = bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address));
  if (result != 0 && errno == EADDRINUSE) return {};
  checked(result, "bind");
  return socket;
}

FileDescriptor try_lock(NexthopRange range) {
  return try_lock(fmt::format("kestrel-nexthops-{}", range.number));
}

FileDescriptor try_lock(const FibConfig& place) {
  return try_lock(fmt::format("kestrel-fib-{}-{}", place.table, place.protocol));
}

// zebra gives every route one metric, and its discard routes no nexthop object.
bool is_zebras(const OtherRoute& route, const FibConfig& config) {
  constexpr std::uint32_t zebras_metric = 20;
  return route.protocol == RTPROT_BGP && route.nexthop == no_nexthop &&
         route.metric == zebras_metric && route.metric != config.metric_for(route.prefix.family());
}

// With `protocol = 186`, FRR's routes bear our number too, but point at nexthops of zebra's.
bool is_among(const Leftovers& leftovers, const OtherRoute& route, const FibConfig& config) {
  return route.protocol == config.protocol &&
         (route.table == config.table || route.table == callers_table_for(config.table)) &&
         leftovers.with_our_protocol.contains(route.nexthop) && !is_zebras(route, config);
}

// Works out where each of our routes leads.
class Heir {
 public:
  Heir(const FibConfig& config, std::uint64_t seed)
      : config_{config}, inheritance_{std::make_unique<Inheritance>(seed)} {}

  void note_object(const NexthopMessage& object) { objects_[object.id] = object; }
  void note_route(const nlmsghdr& message, const RouteMessage& read) {
    const OtherRoute& route = read.route;
    if (read.type_of_service != 0 || (route.metric < unreachable_metric &&
                                      route.metric != config_.metric_for(route.prefix.family()))) {
      has_strays_ = true;
    } else if (route.metric == auxiliary_metric) {
      inheritance_->add_auxiliary(route.prefix, route.table != config_.table);
    } else if (route.metric == unreachable_metric) {
      inheritance_->add_route(route.prefix, PathId::unreachable);
    } else {
      inheritance_->add_route(route.prefix, way_of(message, route));
    }
  }
  std::unique_ptr<Inheritance> take() { return std::move(inheritance_); }
  [[nodiscard]] bool has_strays() const { return has_strays_; }

 private:
  PathId way_of(const nlmsghdr& message, const OtherRoute& route) {
    if (!route.forwards) return PathId::discard;
    if (route.nexthop == no_nexthop)
      return inheritance_->way_through({read_paths(message, route).front().gateway});
    const auto [way, is_new] = ways_.try_emplace(route.nexthop);
    if (is_new) way->second = way_of(objects_[route.nexthop]);
    return way->second;
  }
  PathId way_of(const NexthopMessage& object) {
    if (object.nexthop.members.empty()) return inheritance_->way_through({object.nexthop.gateway});
    Inheritance::Members members;
    for (const NexthopId id : object.nexthop.members) members[id] = objects_[id].nexthop.gateway;
    std::vector<Gateway> in_use;
    for (const NexthopId id : members_in_use(object)) in_use.push_back(members[id]);
    return inheritance_->add_group(object.id, std::move(members), std::move(in_use));
  }

  const FibConfig& config_;
  std::unique_ptr<Inheritance> inheritance_;
  std::map<NexthopId, NexthopMessage> objects_;
  std::map<NexthopId, PathId> ways_;
  bool has_strays_ = false;
};

Leftovers find_leftovers(Netlink& netlink, const FibConfig& config, NexthopRange own_range,
                         Heir* heir = nullptr) {
  Leftovers found;
  std::vector<NexthopMessage> all_nexthops;
  found.complete = netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr& message) {
    all_nexthops.push_back(read_nexthop(message));
  });
  for (const NexthopMessage& each : all_nexthops) {
    if (each.protocol == config.protocol) found.with_our_protocol.insert(each.id);
    if (heir != nullptr) heir->note_object(each);
  }
  std::set<NexthopId> used_by_others;
  std::set<NexthopRange> used_ranges;
  const MessageHandler sort_route = [&](const nlmsghdr& message) {
    const std::optional<RouteMessage> read = read_route(message);
    if (!read) return;
    if (!is_among(found, read->route, config)) {
      used_by_others.insert(read->route.nexthop);
      return;
    }
    ++found.route_count;
    if (heir != nullptr) heir->note_route(message, *read);
    if (read->route.nexthop != no_nexthop)
      used_ranges.insert(NexthopRange::of(read->route.nexthop));
    ++found.routes_on[read->route.nexthop];
  };
  for (const Family family : all_families)
    found.complete &= netlink.dump_routes(family, sort_route);
  for (const NexthopMessage& each : all_nexthops) {
    if (each.protocol == config.protocol && !used_by_others.contains(each.id)) continue;
    used_by_others.insert(each.nexthop.members.begin(), each.nexthop.members.end());
  }
  std::set<NexthopRange> ranges{own_range};
  for (const NexthopRange range : used_ranges) {
    if (found.locks.emplace_back(try_lock(range))) ranges.insert(range);
  }
  std::ranges::copy_if(all_nexthops, std::back_inserter(found.nexthops), [&](const auto& each) {
    return each.protocol == config.protocol && ranges.contains(NexthopRange::of(each.id)) &&
           !used_by_others.contains(each.id);
  });
  // Groups first, since Linux waits for all processors when one loses a member.
  std::ranges::stable_partition(
      found.nexthops, [](const NexthopMessage& each) { return !each.nexthop.members.empty(); });
  return found;
}

void remove_by_name(Netlink& netlink, const FibConfig& config, const Leftovers& leftovers) {
  std::vector<Name> names;
  FibConfig place = config;
  const auto remove_those = [&] {
    for (const Name& name : names) {
      place.metric = name.metric;
      place.table = name.table;
      put_route_removal(netlink, place, name.prefix, name.type_of_service);
      netlink.finish(0);
    }
    names.clear();
  };
  Netlink listing;
  for (const Family family : all_families) {
    listing.dump_routes(family, [&](const nlmsghdr& message) {
      const std::optional<RouteMessage> read = read_route(message);
      if (!read || !is_among(leftovers, read->route, config)) return;
      names.push_back(
          {read->route.prefix, read->type_of_service, read->route.metric, read->route.table});
      if (names.size() == names_at_a_time) remove_those();
    });
  }
  remove_those();
}

// Refusals do not matter here: the next listing shows what is left.
void remove(Netlink& netlink, const FibConfig& config, Leftovers& leftovers) {
  const auto remove_object = [&](NexthopId id) {
    put_nexthop_removal(netlink, id);
    netlink.finish(0);
  };
  std::vector<NexthopId> small;
  std::size_t left = leftovers.route_count;
  for (const NexthopMessage& each : leftovers.nexthops) {
    const std::size_t count = leftovers.routes_on[each.id];
    if (count < many_routes && !is_worth_a_walk(count, leftovers.route_count)) {
      small.push_back(each.id);
      continue;
    }
    remove_object(each.id);
    left -= count;
  }
  netlink.commit();
  if (left > 0) remove_by_name(netlink, config, leftovers);
  std::ranges::for_each(small, remove_object);
  netlink.commit();
}

void remove_rules(Netlink& netlink, const FibConfig& config) {
  for (const Family family : all_families) {
    for (bool had_one = true; had_one; had_one = netlink.commit().empty()) {
      put_callers_rule(netlink, RTM_DELRULE, config, {family}, FR_ACT_UNSPEC);
      netlink.finish(0);
    }
  }
}

void require_privilege() {
  Netlink netlink;
  put_nexthop_removal(netlink, no_nexthop);  // invalid, but privilege is checked first
  netlink.finish(0);
  const int error = netlink.commit().at(0).error;
  if (error == EPERM) throw std::runtime_error{"[fib] needs the CAP_NET_ADMIN capability"};
  if (error == EOPNOTSUPP) throw std::runtime_error{"[fib] needs Linux 5.13 or later"};
}

}  // namespace

Ownership::Ownership(const FibConfig& config)
    : config_{config}, range_{NexthopRange::usual_for(config)}, table_lock_{try_lock(config)} {
  if (!table_lock_) {
    throw std::runtime_error{fmt::format("another kestreld is using protocol {} in kernel table {}",
                                         config.protocol, config.table)};
  }
  require_privilege();
  while (!(range_lock_ = try_lock(range_))) {
    range_ = range_.next();
    if (range_ == NexthopRange::usual_for(config))
      throw std::runtime_error{"other kestrelds hold every range of nexthop ids"};
  }
}

std::size_t Ownership::sweep() const {
  Netlink netlink;
  remove_rules(netlink, config_);
  std::size_t routes = 0;
  for (int pass = 0; pass < most_passes; ++pass) {
    Leftovers leftovers = find_leftovers(netlink, config_, range_);
    if (!leftovers.complete) continue;
    if (leftovers.route_count == 0 && leftovers.nexthops.empty()) {
      remove_name_tags(config_);
      return routes;
    }
    routes = std::max(routes, leftovers.route_count);
    remove(netlink, config_, leftovers);
  }
  throw std::runtime_error{fmt::format("routes of protocol {} keep appearing in kernel table {}",
                                       config_.protocol, config_.table)};
}

std::unique_ptr<Inheritance> Ownership::list(std::uint64_t seed, Strays strays) const {
  Netlink netlink;
  for (int pass = 0; pass < most_passes; ++pass) {
    Heir heir{config_, seed};
    Leftovers leftovers = find_leftovers(netlink, config_, range_, &heir);
    if (heir.has_strays() && strays == Strays::refused) break;
    std::unique_ptr<Inheritance> inheritance = heir.take();
    leftovers.complete &= list_rules(netlink, [&](const nlmsghdr& message) {
      if (const auto rule = read_callers_rule(message, callers_table_for(config_.table)))
        inheritance->add_rule(*rule);
    });
    if (!leftovers.complete) continue;
    for (const NexthopMessage& each : leftovers.nexthops) inheritance->add_object(each.id);
    inheritance->set_used_links(tagged_links(config_));
    return inheritance;
  }
  return nullptr;
}

std::vector<FibConfig> abandoned_places() {
  Netlink netlink;
  std::map<NexthopId, std::uint8_t> protocols;  // of the objects in ranges that nobody holds
  std::map<NexthopRange, bool> is_abandoned;
  netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr& message) {
    const NexthopMessage object = read_nexthop(message);
    const NexthopRange range = NexthopRange::of(object.id);
    if (range.number >= NexthopRange::count) return;
    if (!is_abandoned.contains(range)) is_abandoned[range] = static_cast<bool>(try_lock(range));
    if (is_abandoned[range]) protocols[object.id] = object.protocol;
  });
  std::vector<FibConfig> places;
  // Of our routes without an object, these have a metric that nobody else gives.
  const auto is_left_over = [&](const OtherRoute& route, const FibConfig& place) {
    if (route.nexthop == no_nexthop) {
      // A daemon's lock on its own table stands for its callers' too.
      const FibConfig owner{.table = place.table - callers_table_for(0),
                            .protocol = place.protocol};
      return (route.metric == auxiliary_metric ||
              (route.metric == unreachable_metric && !route.forwards)) &&
             route.protocol > RTPROT_STATIC && try_lock(place) && try_lock(owner);
    }
    const auto object = protocols.find(route.nexthop);
    return object != protocols.end() && object->second == route.protocol &&
           NexthopRange::of(route.nexthop) == NexthopRange::usual_for(place);
  };
  for (const Family family : all_families) {
    netlink.dump_routes(family, [&](const nlmsghdr& message) {
      const std::optional<RouteMessage> read = read_route(message);
      if (!read) return;
      const FibConfig place{.table = read->route.table, .protocol = read->route.protocol};
      if (std::ranges::count(places, place) == 0 && is_left_over(read->route, place))
        places.push_back(place);
    });
  }
  return places;
}

}  // namespace kestrel::kernel
