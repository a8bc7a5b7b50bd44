#include "shell/netlink/messages.hpp"

#include <linux/fib_rules.h>
#include <linux/if.h>
#include <linux/if_link.h>
#include <linux/netconf.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cstring>
#include <utility>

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
template <typename Header, std::size_t Types = RTA_NH_ID + 1>
class Fields {
 public:
  explicit Fields(Bytes bytes) : header_{load<Header>(bytes)} {
    const Bytes rest =
        bytes.subspan(std::min<std::size_t>(bytes.size(), NLMSG_ALIGN(sizeof(Header))));
    mnl_attr_parse_payload(rest.data(), rest.size(), keep, this);
  }

  const Header* operator->() const { return &header_; }
  Bytes operator[](unsigned type) const { return values_.at(type); }
  [[nodiscard]] std::uint32_t u32(unsigned type) const {
    return load<std::uint32_t>((*this)[type]);
  }
  [[nodiscard]] bool has(unsigned type) const { return values_.at(type).data() != nullptr; }
  [[nodiscard]] bool has_only(std::initializer_list<unsigned> types) const {
    for (unsigned type = 0; type < values_.size(); ++type) {
      if (has(type) && std::ranges::count(types, type) == 0) return false;
    }
    return true;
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
  std::array<Bytes, Types> values_{};
};

std::optional<Family> family_of(unsigned domain) {
  if (domain == AF_INET) return Family::ipv4;
  if (domain == AF_INET6) return Family::ipv6;
  return {};
}

Address address_in(Bytes bytes) {
  return {bytes.size() == address_size(Family::ipv6) ? Family::ipv6 : Family::ipv4, bytes};
}

std::string text_in(Bytes bytes) { return {bytes.begin(), std::ranges::find(bytes, 0)}; }

std::vector<std::string> names_in(Bytes properties) {
  std::vector<std::string> names;
  const auto keep = [](const nlattr* attribute, void* found) {
    if (mnl_attr_get_type(attribute) == IFLA_ALT_IFNAME)
      static_cast<decltype(names)*>(found)->emplace_back(mnl_attr_get_str(attribute));
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(properties.data(), properties.size(), keep, &names);
  return names;
}

Bytes attribute_in(Bytes nest, unsigned type) {
  std::pair<unsigned, Bytes> search{type, {}};
  const auto keep = [](const nlattr* attribute, void* state) {
    auto& [wanted, found] = *static_cast<decltype(search)*>(state);
    if (mnl_attr_get_type(attribute) == wanted) {
      found = {static_cast<const std::uint8_t*>(mnl_attr_get_payload(attribute)),
               mnl_attr_get_payload_len(attribute)};
    }
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(nest.data(), nest.size(), keep, &search);
  return search.second;
}

std::uint32_t vrf_table_in(Bytes link_info) {
  const auto table = [&](unsigned kind, unsigned data, unsigned field) {
    if (text_in(attribute_in(link_info, kind)) != "vrf") return 0U;
    return load<std::uint32_t>(attribute_in(attribute_in(link_info, data), field));
  };
  return std::max(table(IFLA_INFO_KIND, IFLA_INFO_DATA, IFLA_VRF_TABLE),
                  table(IFLA_INFO_SLAVE_KIND, IFLA_INFO_SLAVE_DATA, IFLA_VRF_PORT_TABLE));
}

// The two bytes of its type, and then its attributes.
std::vector<std::uint8_t> encapsulation_of(Bytes type, Bytes attributes) {
  std::vector<std::uint8_t> bytes{type.begin(), type.end()};
  if (!type.empty()) bytes.insert(bytes.end(), attributes.begin(), attributes.end());
  return bytes;
}

template <typename Header>
Gateway gateway_in(const Fields<Header>& fields, unsigned interface) {
  const Bytes via = fields[RTA_VIA];
  const Bytes address =
      via.empty() ? fields[RTA_GATEWAY] : via.subspan(sizeof(rtvia::rtvia_family));
  return {address_in(address), interface,
          encapsulation_of(fields[RTA_ENCAP_TYPE], fields[RTA_ENCAP])};
}

// A link that is dormant or under test is not "running", but Linux goes on forwarding over it. Any
// other that has a carrier and is not running has only just got it, and is reported again.
bool is_dormant(std::uint8_t state) { return state == IF_OPER_DORMANT || state == IF_OPER_TESTING; }

LinkAddress::Fitness fitness_of(unsigned flags) {
  using enum LinkAddress::Fitness;
  if ((flags & (IFA_F_TENTATIVE | IFA_F_OPTIMISTIC)) == IFA_F_TENTATIVE) return tentative;
  return (flags & (IFA_F_DEPRECATED | IFA_F_TEMPORARY)) != 0 ? fading : good;
}

}  // namespace

std::optional<Interface> read_link(const nlmsghdr& message) {
  const Fields<ifinfomsg, IFLA_PROP_LIST + 1> fields{payload_of(message)};
  // A bridge reports on its ports under another family.
  if (fields->ifi_family != AF_UNSPEC) return {};
  const bool dormant = is_dormant(load<std::uint8_t>(fields[IFLA_OPERSTATE]));
  const unsigned working = IFF_UP | IFF_LOWER_UP | (dormant ? 0 : IFF_RUNNING);
  return Interface{.index = static_cast<unsigned>(fields->ifi_index),
                   .name = text_in(fields[IFLA_IFNAME]),
                   .up = (fields->ifi_flags & IFF_UP) != 0,
                   .carrier = (fields->ifi_flags & working) == working,
                   .other_names = names_in(fields[IFLA_PROP_LIST]),
                   .resolves_addresses = (fields->ifi_flags & (IFF_NOARP | IFF_POINTOPOINT)) == 0,
                   .is_dormant = dormant,
                   .vrf_table = vrf_table_in(fields[IFLA_LINKINFO])};
}

std::optional<LinkAddress> read_address(const nlmsghdr& message) {
  const Fields<ifaddrmsg> fields{payload_of(message)};
  if (!family_of(fields->ifa_family)) return {};
  const Address far_end = address_in(fields[IFA_ADDRESS]);  // ours, unless point-to-point
  // In IPv6, the same bit is IFA_F_TEMPORARY.
  const unsigned secondary = fields->ifa_family == AF_INET ? IFA_F_SECONDARY : 0;
  return LinkAddress{.local = fields[IFA_LOCAL].empty() ? far_end : address_in(fields[IFA_LOCAL]),
                     .subnet = {far_end, fields->ifa_prefixlen},
                     .interface = fields->ifa_index,
                     .fitness = fitness_of(fields->ifa_flags & ~secondary),
                     .has_host_scope = fields->ifa_scope == RT_SCOPE_HOST,
                     .created = load<ifa_cacheinfo>(fields[IFA_CACHEINFO]).cstamp,
                     .is_secondary = (fields->ifa_flags & secondary) != 0};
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
  const std::int32_t ticks_left = load<rta_cacheinfo>(fields[RTA_CACHEINFO]).rta_expires;
  return RouteMessage{
      .route = {.prefix = {Address{*family, fields[RTA_DST]}, fields->rtm_dst_len},
                .table = fields.u32(RTA_TABLE),
                .metric = fields.u32(RTA_PRIORITY),
                .forwards = fields->rtm_type == RTN_UNICAST,
                .nexthop = NexthopId{fields.u32(RTA_NH_ID)},
                .protocol = fields->rtm_protocol,
                .discards = fields->rtm_type == RTN_BLACKHOLE,
                .source = address_in(fields[RTA_PREFSRC]),
                .is_local = fields->rtm_type == RTN_LOCAL || fields->rtm_type == RTN_ANYCAST,
                .throws = fields->rtm_type == RTN_THROW,
                .outlives_shutdown = fields->rtm_scope == RT_SCOPE_HOST,
                .path_metrics = {fields[RTA_METRICS].begin(), fields[RTA_METRICS].end()}},
      .type_of_service = fields->rtm_tos,
      .time_left = ticks_left != 0 ? std::optional{Milliseconds{10} * ticks_left} : std::nullopt};
}

std::vector<OtherRoute> read_paths(const nlmsghdr& message, const OtherRoute& route) {
  std::vector<OtherRoute> found;
  const Fields<rtmsg> fields{payload_of(message)};
  for (Reader paths{fields[RTA_MULTIPATH]};
       route.nexthop == no_nexthop && paths.rest().size() >= sizeof(rtnexthop);) {
    const std::size_t size = load<rtnexthop>(paths.rest()).rtnh_len;
    const Fields<rtnexthop> path{paths.take(std::max(size, sizeof(rtnexthop)))};
    found.emplace_back(route).gateway = gateway_in(path, path->rtnh_ifindex);
    found.back().is_dead = (path->rtnh_flags & RTNH_F_DEAD) != 0;
  }
  if (!found.empty()) return found;
  found.push_back(route);
  if (route.nexthop == no_nexthop) found.back().gateway = gateway_in(fields, fields.u32(RTA_OIF));
  return found;
}

std::optional<RoutingRule> read_rule(const nlmsghdr& message) {
  const Fields<fib_rule_hdr, 64> fields{payload_of(message)};  // with room for later selectors
  const std::optional<Family> family = family_of(fields->family);
  if (!family || fields->action == FR_ACT_NOP || (fields->flags & FIB_RULE_UNRESOLVED) != 0)
    return {};
  RoutingRule rule{.to = {Address{*family, fields[FRA_DST]}, fields->dst_len},
                   .is_inverted = (fields->flags & FIB_RULE_INVERT) != 0,
                   .priority = fields.u32(FRA_PRIORITY),
                   .target = fields.u32(FRA_TABLE),
                   .shortest = fields.u32(FRA_SUPPRESS_PREFIXLEN) + 1};  // it is -1 if not set
  const bool takes_plain_packets =
      fields->tos == 0 && (fields.u32(FRA_FWMARK) & fields.u32(FRA_FWMASK)) == 0 &&
      fields.has_only({FRA_DST, FRA_PRIORITY, FRA_TABLE, FRA_GOTO, FRA_FWMARK, FRA_FWMASK, FRA_FLOW,
                       FRA_PROTOCOL, FRA_PAD, FRA_SUPPRESS_PREFIXLEN, FRA_SUPPRESS_IFGROUP});
  if (!takes_plain_packets) {
    rule.is_selective = !std::exchange(rule.is_inverted, false);
    if (!rule.is_selective) rule.to = Prefix::default_route(*family);
  }
  if (fields->action == FR_ACT_GOTO) {
    rule.action = RoutingRule::Action::jump;
    rule.target = fields.u32(FRA_GOTO);
  } else if (fields->action != FR_ACT_TO_TBL) {
    rule.action = RoutingRule::Action::refuse;
  }
  return rule;
}

std::optional<CallersRule> read_callers_rule(const nlmsghdr& message, std::uint32_t table) {
  const Fields<fib_rule_hdr> fields{payload_of(message)};
  const std::optional<Family> family = family_of(fields->family);
  if (!family || fields.u32(FRA_TABLE) != table) return {};
  if (!fields.has(FRA_SPORT_RANGE)) {
    return CallersRule{.family = *family,
                       .priority = fields.u32(FRA_PRIORITY),
                       .from = {Address{*family, fields[FRA_SRC]}, fields->src_len},
                       .to = {Address{*family, fields[FRA_DST]}, fields->dst_len},
                       .shortest = fields.u32(FRA_SUPPRESS_PREFIXLEN) + 1};
  }
  return CallersRule{*family, fields.u32(FRA_PRIORITY),
                     load<fib_rule_port_range>(fields[FRA_SPORT_RANGE]).start};
}

std::optional<LinkdownSetting> read_linkdown_setting(const nlmsghdr& message) {
  const Fields<netconfmsg> fields{payload_of(message)};
  const std::optional<Family> family = family_of(fields->ncm_family);
  if (!family || !fields.has(NETCONFA_IGNORE_ROUTES_WITH_LINKDOWN)) return {};
  static_assert(static_cast<unsigned>(NETCONFA_IFINDEX_ALL) == NetworkView::all_links);
  return LinkdownSetting{*family, fields.u32(NETCONFA_IFINDEX),
                         fields.u32(NETCONFA_IGNORE_ROUTES_WITH_LINKDOWN) != 0};
}

std::optional<RpFilterSetting> read_rp_filter(const nlmsghdr& message) {
  const Fields<netconfmsg> fields{payload_of(message)};
  if (!fields.has(NETCONFA_RP_FILTER)) return {};
  return RpFilterSetting{fields.u32(NETCONFA_IFINDEX),
                         static_cast<RpFilter>(std::min(fields.u32(NETCONFA_RP_FILTER), 2U))};
}

std::optional<ForwardingSetting> read_forwarding(const nlmsghdr& message) {
  const Fields<netconfmsg> fields{payload_of(message)};
  const std::optional<Family> family = family_of(fields->ncm_family);
  const unsigned link = fields.u32(NETCONFA_IFINDEX);
  if (!family || link == static_cast<unsigned>(NETCONFA_IFINDEX_DEFAULT)) return {};
  ForwardingSetting setting{*family, link, std::nullopt};
  if (fields.has(NETCONFA_FORWARDING)) setting.is_on = fields.u32(NETCONFA_FORWARDING) != 0;
  return setting;
}

std::optional<Gateway> read_unreachable_gateway(const nlmsghdr& message) {
  const Fields<ndmsg> fields{payload_of(message)};
  // An entry that somebody flushes is reported as failed too, with that port.
  if (message.nlmsg_type != RTM_NEWNEIGH || !family_of(fields->ndm_family) ||
      fields->ndm_state != NUD_FAILED || message.nlmsg_pid != 0)
    return {};
  return Gateway{address_in(fields[NDA_DST]), static_cast<unsigned>(fields->ndm_ifindex)};
}

NexthopMessage read_nexthop(const nlmsghdr& message) {
  const Fields<nhmsg> fields{payload_of(message)};
  NexthopMessage result{.id = NexthopId{fields.u32(NHA_ID)}, .protocol = fields->nh_protocol};
  result.nexthop.gateway = {address_in(fields[NHA_GATEWAY]), fields.u32(NHA_OIF),
                            encapsulation_of(fields[NHA_ENCAP_TYPE], fields[NHA_ENCAP])};
  result.nexthop.discards = fields.has(NHA_BLACKHOLE);
  for (Reader members{fields[NHA_GROUP]}; !members.empty();) {
    const auto member = load<nexthop_grp>(members.take(sizeof(nexthop_grp)));
    result.nexthop.members.push_back(NexthopId{member.id});
    result.weights.push_back(member.weight + 1U);
  }
  return result;
}

NexthopId read_bucket_owner(const nlmsghdr& message) {
  NexthopId owner{};
  const auto keep = [](const nlattr* attribute, void* found) {
    if (mnl_attr_get_type(attribute) == NHA_RES_BUCKET_NH_ID)
      *static_cast<NexthopId*>(found) = NexthopId{mnl_attr_get_u32(attribute)};
    return MNL_CB_OK;
  };
  const Bytes bucket = Fields<nhmsg>{payload_of(message)}[NHA_RES_BUCKET];
  mnl_attr_parse_payload(bucket.data(), bucket.size(), keep, &owner);
  return owner;
}

}  // namespace kestrel::kernel
