#include "shell/netlink/messages.hpp"

#include <linux/if.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cstring>

namespace kestrel::kernel {
namespace {

template <typename Value>
Value load(Bytes bytes) {
  Value value{};
  if (bytes.size() >= sizeof(value)) std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

Bytes payload_of(const nlmsghdr& message) {
  return {static_cast<const std::uint8_t*>(mnl_nlmsg_get_payload(&message)),
          mnl_nlmsg_get_payload_len(&message)};
}

// A fixed header and the attributes that follow it. A missing attribute is empty.
template <typename Header>
class Fields {
 public:
  explicit Fields(Bytes bytes) : header_{load<Header>(bytes)} {
    const Bytes rest = bytes.subspan(std::min(bytes.size(), sizeof(Header)));
    mnl_attr_parse_payload(rest.data(), rest.size(), keep, this);
  }

  const Header* operator->() const { return &header_; }
  Bytes operator[](unsigned type) const { return values_.at(type); }
  [[nodiscard]] std::uint32_t u32(unsigned type) const {
    return load<std::uint32_t>((*this)[type]);
  }

 private:
  static int keep(const nlattr* attribute, void* self) {
    auto& values = static_cast<Fields*>(self)->values_;
    if (const unsigned type = mnl_attr_get_type(attribute); type < values.size()) {
      values.at(type) = {static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute)),
                         mnl_attr_get_payload_len(attribute)};
    }
    return MNL_CB_OK;
  }

  Header header_;
  std::array<Bytes, RTA_NH_ID + 1> values_{};
};

std::optional<Family> family_of(unsigned domain) {
  if (domain == AF_INET) return Family::ipv4;
  if (domain == AF_INET6) return Family::ipv6;
  return {};
}

Address address_in(Bytes bytes) {
  return {bytes.size() == address_size(Family::ipv6) ? Family::ipv6 : Family::ipv4, bytes};
}

template <typename Header>
Gateway gateway_in(const Fields<Header>& fields, unsigned interface) {
  const Bytes via = fields[RTA_VIA];
  const Bytes address =
      via.empty() ? fields[RTA_GATEWAY] : via.subspan(sizeof(rtvia::rtvia_family));
  return {address_in(address), interface};
}

LinkAddress::Fitness fitness_of(unsigned flags) {
  using enum LinkAddress::Fitness;
  if ((flags & (IFA_F_TENTATIVE | IFA_F_OPTIMISTIC)) == IFA_F_TENTATIVE) return tentative;
  return (flags & (IFA_F_DEPRECATED | IFA_F_TEMPORARY)) != 0 ? fading : good;
}

}  // namespace

std::optional<Interface> read_link(const nlmsghdr& message) {
  const Fields<ifinfomsg> fields{payload_of(message)};
  // A bridge reports on its ports under another family.
  if (fields->ifi_family != AF_UNSPEC) return {};
  const Bytes name = fields[IFLA_IFNAME];
  constexpr unsigned working = IFF_UP | IFF_RUNNING | IFF_LOWER_UP;
  return Interface{.index = static_cast<unsigned>(fields->ifi_index),
                   .name = {name.begin(), std::ranges::find(name, 0)},
                   .up = (fields->ifi_flags & IFF_UP) != 0,
                   .carrier = (fields->ifi_flags & working) == working};
}

std::optional<LinkAddress> read_address(const nlmsghdr& message) {
  const Fields<ifaddrmsg> fields{payload_of(message)};
  if (!family_of(fields->ifa_family)) return {};
  const Address far_end = address_in(fields[IFA_ADDRESS]);  // ours, unless point-to-point
  return LinkAddress{.local = fields[IFA_LOCAL].empty() ? far_end : address_in(fields[IFA_LOCAL]),
                     .subnet = {far_end, fields->ifa_prefixlen},
                     .interface = fields->ifa_index,
                     .fitness = fitness_of(fields->ifa_flags),
                     .has_host_scope = fields->ifa_scope == RT_SCOPE_HOST};
}

bool is_duplicate_address(const nlmsghdr& message) {
  return (load<ifaddrmsg>(payload_of(message)).ifa_flags & IFA_F_DADFAILED) != 0;
}

unsigned link_losing_ipv6(const nlmsghdr& message) {
  if (message.nlmsg_type != RTM_DELADDR) return 0;
  const auto address = load<ifaddrmsg>(payload_of(message));
  const bool is_automatic = address.ifa_family == AF_INET6 && address.ifa_scope >= RT_SCOPE_LINK;
  return is_automatic ? address.ifa_index : 0;
}

std::optional<RouteMessage> read_route(const nlmsghdr& message) {
  const Fields<rtmsg> fields{payload_of(message)};
  const std::optional<Family> family = family_of(fields->rtm_family);
  if (!family || fields->rtm_src_len != 0 || (fields->rtm_flags & RTM_F_CLONED) != 0) return {};
  // An IPv6 route outlives its source, and would then seem to be another.
  const Bytes source = family == Family::ipv4 ? fields[RTA_PREFSRC] : Bytes{};
  return RouteMessage{
      .route = {.prefix = {Address{*family, fields[RTA_DST]}, fields->rtm_dst_len},
                .table = fields.u32(RTA_TABLE),
                .metric = fields.u32(RTA_PRIORITY),
                .forwards = fields->rtm_type == RTN_UNICAST,
                .nexthop = NexthopId{fields.u32(RTA_NH_ID)},
                .protocol = fields->rtm_protocol,
                .discards = fields->rtm_type == RTN_BLACKHOLE,
                .source = address_in(source),
                .is_local = fields->rtm_type == RTN_LOCAL || fields->rtm_type == RTN_ANYCAST},
      .type_of_service = fields->rtm_tos};
}

std::vector<Gateway> read_gateways(const nlmsghdr& message) {
  const Fields<rtmsg> fields{payload_of(message)};
  Reader paths{fields[RTA_MULTIPATH]};
  if (paths.empty()) return {gateway_in(fields, fields.u32(RTA_OIF))};
  std::vector<Gateway> gateways;
  while (paths.rest().size() >= sizeof(rtnexthop)) {
    const std::size_t size = load<rtnexthop>(paths.rest()).rtnh_len;
    const Fields<rtnexthop> path{paths.take(std::max(size, sizeof(rtnexthop)))};
    if ((path->rtnh_flags & RTNH_F_DEAD) != 0 && message.nlmsg_type == RTM_NEWROUTE) continue;
    gateways.push_back(gateway_in(path, path->rtnh_ifindex));
  }
  return gateways;
}

NexthopMessage read_nexthop(const nlmsghdr& message) {
  const Fields<nhmsg> fields{payload_of(message)};
  NexthopMessage result{.id = NexthopId{fields.u32(NHA_ID)}, .protocol = fields->nh_protocol};
  result.nexthop.gateway = {address_in(fields[NHA_GATEWAY]), fields.u32(NHA_OIF)};
  for (Reader members{fields[NHA_GROUP]}; !members.empty();) {
    result.nexthop.members.push_back(
        NexthopId{load<nexthop_grp>(members.take(sizeof(nexthop_grp))).id});
  }
  return result;
}

}  // namespace kestrel::kernel
