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
    {"show neighbors", "[--details]", "Each neighbor's state and counts"},
    {"show neighbor", "NEIGHBOR", "All that is known about one neighbor"},
    {"show routes", "[FILTER...]", "The installed routes"},
    {"show route", "PREFIX|ADDRESS", "Every offer for a prefix, and why it won or lost"},
    {"show offers", "[--accepted|--rejected] [FILTER...]", "Every offer for every prefix"},
    {"show received", "NEIGHBOR [FILTER...]", "A neighbor's routes, before policy"},
    {"show advertised", "NEIGHBOR [FILTER...]", "The routes that a neighbor holds from us"},
    {"show unexported", "NEIGHBOR [FILTER...]", "The routes that are kept from it, and why"},
    {"show filters", "", "The FlowSpec rules, in the order in which they apply"},
    {"show churn", "", "The prefixes and neighbors that changed most in the last minutes"},
    {"show rpki", "", "Each RPKI cache's state and records"},
    {"show bmp", "", "The BMP collectors"},
    {"show metrics", "", "The metrics, in Prometheus's text format"},
    {"doctor", "", "What is wrong now, and what to do about it"},
    {"explain", "PREFIX|ADDRESS", "Why each offer won or lost, and who gets the route"},
    {"history", "PREFIX|ADDRESS", "When its route came, changed and went, and why"},
    {"watch", "[--sessions|--offers] [--within PREFIX]",
     "Follow changes to sessions, and to routes or offers"},
    {"wait settled", "[--timeout SECONDS]", "Return once nothing is pending"},
    {"wait established", "[NEIGHBOR] [--timeout SECONDS]", "Return once sessions are up"},
    {"plan", "[FILE | --lose NEIGHBOR] [--all]",
     "Say what a reload, or a neighbor's loss, would do"},
    {"reload", "[--force] [--confirm SECONDS]", "Read the configuration again"},
    {"confirm", "", "Keep the settings of a reload --confirm"},
    {"rollback", "", "Undo a reload --confirm now"},
    {"upgrade", "", "Replace the program, and keep every session"},
    {"announce", "PREFIX [COMMUNITY...] | --file FILE [--lease SECONDS]",
     "Originate prefixes, until the lease ends"},
    {"withdraw", "PREFIX | --file FILE", "Undo an announce"},
    {"filter", "MATCH... discard|accept|rate BYTES_PER_SECOND [--lease SECONDS]",
     "Originate a FlowSpec rule"},
    {"unfilter", "MATCH...", "Undo a filter"},
    {"drain", "NEIGHBOR [--wait SECONDS] [--keep] [--message TEXT]",
     "Move traffic away, and then disable"},
    {"disable", "NEIGHBOR [--message TEXT]", "Close the session, and keep it closed"},
    {"enable", "NEIGHBOR", "Undo a drain or a disable, or end a back-off"},
    {"reset", "NEIGHBOR [--message TEXT]", "Close the session, and start it again"},
    {"refresh", "NEIGHBOR [--out]", "Ask for its routes again, or send ours again"},
    {"dump mrt", "[--best|--received]", "The table, as an MRT file"},
    {"dump table", "", "The installed routes, in kestrel-lab's binary form"},
    {"track changes", "[--except PREFIX...]", "Start measuring for kestrel-lab"},
    {"track gaps", "[UNIX_NS...]", "How long reachable prefixes had no route"},
    {"track departures", "UNIX_NS", "Whose routes have left the table since then"},
});

inline constexpr std::string_view usage_notes =
    "NEIGHBOR is a name, an address, or ADDRESS:PORT.\n"
    "FILTER is --within PREFIX, --family ipv4|ipv6, --neighbor NEIGHBOR, --origin-as ASN,\n"
    "--via-as ASN or --community COMMUNITY.\n"
    "MATCH is destination or source with a prefix; protocol, port, destination-port, source-port,\n"
    "icmp-type, icmp-code, length, dscp or flow-label with numbers such as 53,1024-2048;\n"
    "or tcp-flags or fragment with flags such as syn+!ack,rst.";

}  // namespace kestrel::control
