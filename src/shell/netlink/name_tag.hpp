#pragma once

#include <set>

#include "core/config/config.hpp"
#include "core/fib/inheritance.hpp"

// A daemon whose routes outlive it says in the kernel that they are its own, so that its next run
// finds them even if [fib] has been edited. The *name tag* is an unused nexthop object, whose id
// follows from the table, the protocol and the path of the control socket, which no two running
// daemons share.

namespace kestrel::kernel {

// The configuration must have [fib].
void put_name_tag(const Config& config);
// The *blank tag* says that no neighbor holds a route of ours that needs one in the kernel. So it
// tells a table that may be empty from one that has lost its routes.
NexthopId blank_tag_of(const FibConfig& place);
void put_blank_tag(const FibConfig& place);
bool has_blank_tag(const FibConfig& place);
// A *link tag* says that the daemon has had a gateway on that link. Unlike the routes through that
// gateway, it stays if the link goes down or is deleted.
NexthopId link_tag_of(const FibConfig& place, LinkKey link);
void put_link_tag(const FibConfig& place, LinkKey link);
std::set<LinkKey> tagged_links(const FibConfig& place);
void remove_link_tags(const FibConfig& place);
// Of all three kinds.
void remove_name_tags(const FibConfig& place);
// Where earlier runs of this daemon have left routes, other than where it now puts them.
std::vector<FibConfig> former_places(const Config& config);
// The abandoned places, less those to which another daemon means to return. Without a
// configuration, any tag may be another's.
std::vector<FibConfig> places_that_no_other_awaits(const Config* config);

}  // namespace kestrel::kernel
