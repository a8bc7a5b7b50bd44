#include "shell/netlink/name_tag.hpp"

#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include "core/policy/fingerprint.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/ownership.hpp"
#include "shell/netlink/writer.hpp"

namespace kestrel::kernel {
namespace {

// Their ids follow all the ranges.
constexpr std::uint32_t first_id =
    NexthopRange::lowest_id + NexthopRange::count * NexthopRange::size;
constexpr std::uint32_t daemon_numbers = 1'000'000;
constexpr std::uint32_t first_link_number = daemon_numbers + 1;  // after the blank tag's

struct NameTag {
  std::uint32_t daemon = 0;
  NexthopRange range;
  std::uint8_t protocol = 0;

  [[nodiscard]] NexthopId id() const {
    return NexthopId{first_id + daemon * NexthopRange::count + range.number};
  }
  [[nodiscard]] bool is_on(const FibConfig& place) const {
    return protocol == place.protocol && range == NexthopRange::usual_for(place);
  }
};

std::uint32_t number_of(const Config& daemon) {
  Fingerprint hash;
  hash.add_each(std::filesystem::absolute(daemon.control).lexically_normal().native());
  return hash.value() % daemon_numbers;
}

std::vector<NameTag> list_name_tags() {
  std::vector<NameTag> tags;
  Netlink{}.dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr& message) {
    const NexthopMessage object = read_nexthop(message);
    const std::uint32_t number = std::to_underlying(object.id) - first_id;
    if (const std::uint32_t daemon = number / NexthopRange::count; daemon < daemon_numbers)
      tags.push_back({daemon, {number % NexthopRange::count}, object.protocol});
  });
  return tags;
}

void put_tag(NexthopId id, const FibConfig& place) {
  Netlink netlink;
  netlink.start<nhmsg>(RTM_NEWNEXTHOP, NLM_F_CREATE | NLM_F_EXCL) = {.nh_family = AF_INET,
                                                                     .nh_protocol = place.protocol};
  netlink.put_value(NHA_ID, id);
  netlink.put(NHA_BLACKHOLE, Bytes{});
  netlink.finish(0);
  netlink.commit();
}

}  // namespace

void put_name_tag(const Config& config) {
  const FibConfig& place = config.fib.value();
  put_tag(NameTag{number_of(config), NexthopRange::usual_for(place)}.id(), place);
}

NexthopId blank_tag_of(const FibConfig& place) {
  return NameTag{daemon_numbers, NexthopRange::usual_for(place)}.id();
}

void put_blank_tag(const FibConfig& place) { put_tag(blank_tag_of(place), place); }

bool has_blank_tag(const FibConfig& place) {
  bool is_found = false;
  Netlink netlink;
  netlink.start<nhmsg>(RTM_GETNEXTHOP, 0);
  netlink.put_value(NHA_ID, blank_tag_of(place));
  netlink.ask([&](const nlmsghdr& message) {
    is_found = read_nexthop(message).protocol == place.protocol;
  });
  return is_found;
}

NexthopId link_tag_of(const FibConfig& place, LinkKey link) {
  return NameTag{first_link_number + std::to_underlying(link), NexthopRange::usual_for(place)}.id();
}

void put_link_tag(const FibConfig& place, LinkKey link) {
  put_tag(link_tag_of(place, link), place);
}

std::set<LinkKey> tagged_links(const FibConfig& place) {
  std::set<LinkKey> links;
  Netlink{}.dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr& message) {
    const NexthopMessage object = read_nexthop(message);
    const LinkKey link{(std::to_underlying(object.id) - first_id) / NexthopRange::count -
                       first_link_number};
    if (object.protocol == place.protocol && link < LinkKey{link_keys} &&
        link_tag_of(place, link) == object.id)
      links.insert(link);
  });
  return links;
}

void remove_link_tags(const FibConfig& place) {
  Netlink netlink;
  for (const LinkKey link : tagged_links(place)) {
    put_nexthop_removal(netlink, link_tag_of(place, link));
    netlink.finish(0);
  }
  netlink.commit();
}

void remove_name_tags(const FibConfig& place) {
  remove_link_tags(place);
  Netlink netlink;
  for (const NameTag& tag : list_name_tags()) {
    if (!tag.is_on(place)) continue;
    put_nexthop_removal(netlink, tag.id());
    netlink.finish(0);
  }
  if (has_blank_tag(place)) {
    put_nexthop_removal(netlink, blank_tag_of(place));
    netlink.finish(0);
  }
  netlink.commit();
}

std::vector<FibConfig> former_places(const Config& config) try {
  std::vector<NameTag> tags = list_name_tags();
  std::erase_if(tags, [&](const NameTag& tag) {
    return tag.daemon != number_of(config) || (config.fib && tag.is_on(*config.fib));
  });
  if (tags.empty()) return {};
  std::vector<FibConfig> places = abandoned_places();
  std::erase_if(places, [&](const FibConfig& place) {
    return std::ranges::none_of(tags, [&](const NameTag& tag) { return tag.is_on(place); });
  });
  return places;
} catch (const std::system_error&) {
  if (config.fib) throw;
  return {};  // without [fib], the host need not have nexthop objects
}

std::vector<FibConfig> places_that_no_other_awaits(const Config* config) {
  // In this order, since an upgrade puts its tag before it lets go of its place.
  std::vector<FibConfig> places = abandoned_places();
  for (const NameTag& tag : list_name_tags()) {
    if (config != nullptr && tag.daemon == number_of(*config)) continue;
    std::erase_if(places, [&](const FibConfig& place) { return tag.is_on(place); });
  }
  return places;
}

}  // namespace kestrel::kernel
