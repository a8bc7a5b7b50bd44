#pragma once

#include <string_view>
#include <vector>

#include "core/policy/patterns.hpp"
#include "core/policy/prefix_list.hpp"

// The small notations inside strings and list files. Each parser throws Error.

namespace kestrel::config {

// Case, hyphens and underscores do not count.
bool is_same_word(std::string_view one, std::string_view other);
// Trimmed, and without the "," or ";" that ends an entry in other daemons' lists.
std::string_view bare_entry(std::string_view text);

Prefix parse_prefix(std::string_view text);
// "PREFIX [ge LENGTH] [le LENGTH]", BIRD's "PREFIX+" and "PREFIX{24,32}", or RPSL's "PREFIX^24-32".
PrefixRange parse_prefix_range(std::string_view text);
// With neither bound the prefix itself; else a missing one is as wide as it can be.
PrefixRange prefix_range(const Prefix& prefix, std::optional<unsigned> shortest,
                         std::optional<unsigned> longest);

// "64500" or "AS64500".
Asn parse_asn(std::string_view text);
// The same, or two of them with a hyphen between.
NumberRange parse_asn_range(std::string_view text);
// "N" or "N-M".
NumberRange parse_number_range(std::string_view text);
// Words that are AS ranges, "?" for one AS, or "*" for any number of them.
PathPattern parse_path_pattern(std::string_view text);

// Adds "100:7", "1:2:3" or a well-known name such as "no-export" to the list of its kind.
void parse_community(std::string_view text, std::vector<Community>& communities,
                     std::vector<LargeCommunity>& large_communities);
// Whether it is one community, but for PEER in some field.
bool names_peer(std::string_view text);
// Like parse_community(), but a field may also be "*", a range or PEER.
void parse_community_pattern(std::string_view text, CommunitySet& set);
// Whether it is meant as an extended community.
bool is_extended(std::string_view text);
// One such, but perhaps for PEER in a field. A bandwidth names `own_asn`.
ExtendedPattern parse_extended_community(std::string_view text, Asn own_asn);
// Adds "rt:64500:7", "soo:192.0.2.1:*", "bandwidth:100", or "0x" and 16 digits. A number is as
// above.
void parse_extended_pattern(std::string_view text, std::vector<ExtendedPattern>& patterns);

}  // namespace kestrel::config
