#pragma once

#include <array>
#include <string_view>

namespace kestrel::control {

struct Usage {
  std::string_view name;
  std::string_view arguments;
  std::string_view summary;
};

// Every command. kestrelctl prints this as its help, and the daemon gives each a handler.
inline constexpr auto usages = std::to_array<Usage>({
    {"show summary", "", "The router's totals, and whether it has settled"},
    {"show neighbors", "", "Each neighbor's state and counts"},
    {"show neighbor", "NEIGHBOR", "All that is known about one neighbor"},
    {"show routes", "[FILTER...]", "The installed routes"},
    {"show route", "PREFIX", "Every offer for a prefix, and why it won or lost"},
    {"show received", "NEIGHBOR [FILTER...]", "A neighbor's routes, before policy"},
    {"show advertised", "NEIGHBOR [FILTER...]", "The routes that a neighbor holds from us"},
    {"show rpki", "", "Each RPKI cache's state and records"},
    {"reload", "[--force]", "Read the configuration again"},
    {"dump table", "", "The installed routes, in kestrel-lab's binary form"},
    {"track changes", "[--except PREFIX...]", "Choose what last_tracked_change_ns ignores"},
});

inline constexpr std::string_view usage_notes =
    "NEIGHBOR is a name, an address, or ADDRESS:PORT.\n"
    "FILTER is --within PREFIX, --family ipv4|ipv6, --neighbor NEIGHBOR, --origin-as ASN,\n"
    "--via-as ASN or --community COMMUNITY.";

}  // namespace kestrel::control
