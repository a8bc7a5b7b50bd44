#pragma once

#include "core/import/live_routes.hpp"
#include "core/output/export_policy.hpp"

namespace kestrel {

// Those that hide their specifics.
LiveRouteMap aggregates_among(const LiveRouteMap& routes);
// Whether that is a provider or a peer whose rules let it have our route.
bool takes_aggregate(const ExportProfile& profile, const Prefix& prefix, const LiveRoute& route);
// Gives the profile a first rule that rejects the routes inside those aggregates that it takes.
// Every kind of output obeys export rules, so none needs to know of aggregates.
void hide_specifics(const LiveRouteMap& aggregates, ExportProfile& profile);

}  // namespace kestrel
