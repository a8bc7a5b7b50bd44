#pragma once

#include "shell/control/commands/arguments.hpp"
#include "shell/control/commands/history.hpp"
#include "shell/control/text/route_printer.hpp"

namespace kestrel::control {

Answer show_routes(const Router& router, std::weak_ptr<Ages::Stamps>& stamps, Request& request);
Answer show_offers(const Router& router, std::weak_ptr<Ages::Stamps>& stamps, Request& request);
Answer show_unexported(const Router& router, Request& request);
Answer show_received(const Router& router, Request& request);
Answer show_advertised(const Router& router, Request& request);

// As in `show received`. `attributes` are the offer's, before import.
void print_received(RoutePrinter& printer, const Router& router, Route offer,
                    const Attributes& attributes, PrefixGroup group, std::string& out);

// `attributes` are the offer's, before or after import.
ShownRoute shown_offer(Route offer, const Attributes& attributes);

}  // namespace kestrel::control
