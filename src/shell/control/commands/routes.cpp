#include "shell/control/commands/routes.hpp"

#include "shell/control/commands/deciding_rule.hpp"
#include "shell/control/commands/owed_route.hpp"
#include "shell/control/commands/paths.hpp"
#include "shell/control/commands/route_filter.hpp"
#include "shell/control/commands/table_walk.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

// What a listing keeps from one choice to the next.
struct Listing {
  Selection selection;
  RouteFilter filter;
  RoutePrinter printer;
  Attributes attributes;
  ExportedRoute exported;
};

// Calls `list(listing, choice, out)` for the prefixes that pass the filter.
template <typename List>
Answer list_choices(const Router& router, Request& request, List list) {
  Listing listing{router.selection(), {router, request}, RoutePrinter{request.json}};
  request.expect_end();
  std::string heading = listing.printer.heading();
  auto visit = [listing = std::move(listing), list = std::move(list)](PageId id,
                                                                      std::string& out) mutable {
    const Selection& selection = listing.selection;
    const PrefixMask wanted = listing.filter.select(selection, selection.known_prefixes(id));
    selection.for_each_uniform({id, wanted},
                               [&](const UniformChoice& choice) { list(listing, choice, out); });
  };
  return walk_table(router, std::move(heading), std::move(visit));
}

void set_withdrawal(RoutePrinter& printer) {
  printer.set_no_route();
  printer.annotate(R"(,"as_path":[],"neighbor":null,"next_hop":null,"pending":"withdrawal")",
                   "  (about to be withdrawn)");
}

void set_sent_route(RoutePrinter& printer, Route offer, const Attributes& sent, bool is_pending) {
  ShownRoute route = shown_offer(offer, sent);
  route.preference = sent.local_pref;
  route.has_next_hop = true;
  printer.set_route(route);
  if (is_pending)
    printer.annotate(R"(,"pending":"update")", "  (about to be sent; it holds an earlier route)");
}

void list_advertised(Listing& listing, const Exporter& output, Slot slot, const Choice& choice,
                     PrefixGroup group, std::string& out) {
  const PrefixId first = prefix_id(group.page, lowest_bit(group.prefixes));
  const OwedRoute owed = owed_route(output, choice, first, slot, listing.exported);
  const PrefixIndex& prefixes = listing.selection.prefixes();
  // What it holds meanwhile is not stored, or a slow neighbor would cost memory without bound.
  if (!owed.route) {
    if (!listing.filter.tests_only_prefixes()) return;
    set_withdrawal(listing.printer);
    listing.printer.print(prefixes, group, out);
    return;
  }
  Attributes& attributes = listing.attributes = *owed.attributes;
  if (!listing.filter.matches(*owed.route, attributes)) return;
  if (listing.exported.has_our_next_hop()) {
    attributes.next_hop = output.profile(slot)->next_hop[prefixes.family(group.page)]->address;
  }
  set_sent_route(listing.printer, *owed.route, attributes, choice.is_owed_to(slot));
  listing.printer.print(prefixes, group, out);
}

void list_paths(Listing& listing, const PathSender& sender, bool has_ids, const Choice& choice,
                std::string& out) {
  RoutePrinter& printer = listing.printer;
  const auto [page, places] = choice.group();
  for (const unsigned place : SetBits{places}) {
    if (!sender.holds(prefix_id(page, place))) continue;
    for (const PathSender::Report& path : sender.report(prefix_id(page, place))) {
      const bool is_wanted = path.route ? listing.filter.matches(*path.route, path.attributes)
                                        : listing.filter.tests_only_prefixes();
      if (!path.is_held || !is_wanted) continue;
      path.route ? set_sent_route(printer, *path.route, path.attributes, !path.is_up_to_date)
                 : set_withdrawal(printer);
      if (has_ids) annotate_path_id(printer, path.id);
      if (path.route) {
        path.route == choice.installed() ? printer.annotate(R"(,"best":true)", "")
                                         : printer.annotate(R"(,"best":false)", "  (not the best)");
      }
      printer.print(listing.selection.prefixes(), {page, bit(place)}, out);
    }
  }
}

std::string offer_fields(const Router& router, const Choice& choice, Route offer) {
  const Neighbor* sender = router.neighbor_at(offer.slot());
  return R"(,"name":)" + (sender != nullptr ? to_json(sender->config().name) : "null") +
         (offer == choice.installed() ? R"(,"best":true)" : R"(,"best":false)");
}

// Different rules may have rejected the prefixes of one offer.
void list_rejected(RoutePrinter& printer, const Router& router, const ShownRoute& shown,
                   Route offer, PrefixGroup group, std::string& out,
                   std::string_view more_fields = {}) {
  const PrefixIndex& prefixes = router.selection().prefixes();
  const auto prefix_at = [&](unsigned place) {
    return prefixes.prefix(prefix_id(group.page, place));
  };
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    PrefixMask alike = rest;
    keep_alike(alike, [&](unsigned place) {
      const Prefix prefix = prefix_at(place);
      return std::pair{router.import_profile(offer.slot()).classify(prefix, shown.attributes),
                       is_rpki_invalid(router, shown.attributes, prefix)};
    });
    rest &= ~alike;
    const DecidingRule rule =
        deciding_rule(router, offer, shown.attributes, prefix_at(lowest_bit(alike)));
    const std::string reason = why_rejected(offer, rule);
    printer.set_route(shown);
    printer.annotate(
        fmt::format(R"({},"accepted":false,"reason":{}{})", more_fields,
                    to_json("rejected: " + reason), rejection_fields(router, offer, rule)),
        "  (rejected) " + to_text(reason));
    print_offer(printer, router, offer, {group.page, alike}, out);
  }
}

void list_received(Listing& listing, const Router& router, const UniformChoice& choice, Route offer,
                   std::string& out) {
  choice.unpack_received(offer, listing.attributes);
  if (listing.filter.matches(offer, listing.attributes))
    print_received(listing.printer, router, offer, listing.attributes, choice.group(), out);
}

// A neighbor does not miss a route that it has sent itself.
void list_unexported(Listing& listing, const Router& router, Slot slot, const UniformChoice& choice,
                     PrefixGroup group, std::string& out) {
  const PrefixId first = prefix_id(group.page, lowest_bit(group.prefixes));
  OwedRoute owed = owed_route(router.output(), choice, first, slot, listing.exported);
  if (choice.installed()->neighbor_slot() == slot)
    owed.refusals.push_back({choice.backup(), "the best route came from this neighbor"});
  const auto refusal = std::ranges::find_if(owed.refusals, [&](const OwedRoute::Refusal& one) {
    return one.route && one.route->neighbor_slot() != slot;
  });
  if (owed.route || refusal == owed.refusals.end()) return;
  if (is_due_another_path(router, slot, first)) return;
  const Route route = *refusal->route;
  choice.unpack(route, listing.attributes);
  if (!listing.filter.matches(route, listing.attributes)) return;
  listing.printer.set_route(shown_offer(route, listing.attributes));
  listing.printer.annotate(fmt::format(R"({},"reason":{})", offer_fields(router, choice, route),
                                       to_json(refusal->reason)),
                           "  (not sent) " + to_text(refusal->reason));
  listing.printer.print(listing.selection.prefixes(), group, out);
}

// Calls `list(group)` for the parts of the group that the neighbor's export rules treat alike.
template <typename List>
void split_for_export(const ExportProfile& profile, PrefixGroup group, const List& list) {
  if (!profile.depends_on_prefix()) {
    list(group);
    return;
  }
  for (const unsigned place : SetBits{group.prefixes}) list({group.page, bit(place)});
}

}  // namespace

ShownRoute shown_offer(Route offer, const Attributes& attributes) {
  if (offer.is_own()) return {attributes};
  return {attributes, &offer.source().address, offer.assessment().preference};
}

void print_received(RoutePrinter& printer, const Router& router, Route offer,
                    const Attributes& attributes, PrefixGroup group, std::string& out) {
  ShownRoute route = shown_offer(offer, attributes);
  route.preference = attributes.local_pref;
  if (!offer.is_accepted()) {
    list_rejected(printer, router, route, offer, group, out);
    return;
  }
  printer.set_route(route);
  printer.annotate(R"(,"accepted":true)", "");
  print_offer(printer, router, offer, group, out);
}

Answer show_routes(const Router& router, std::weak_ptr<Ages::Stamps>& stamps, Request& request) {
  const auto list = [&router, ages = Ages{stamps}](Listing& listing, const UniformChoice& choice,
                                                   std::string& out) mutable {
    const auto route = choice.installed();
    if (!route) return;
    choice.unpack(*route, listing.attributes);
    if (!listing.filter.matches(*route, listing.attributes)) return;
    listing.printer.set_route(shown_offer(*route, listing.attributes));
    ages.print(listing.printer, router, choice.group(), out);
  };
  return list_choices(router, request, list);
}

Answer show_offers(const Router& router, std::weak_ptr<Ages::Stamps>& stamps, Request& request) {
  const bool only_accepted = request.take_flag("--accepted");
  const bool only_rejected = !only_accepted && request.take_flag("--rejected");
  const auto list = [&router, only_accepted, only_rejected, ages = Ages{stamps}](
                        Listing& listing, const UniformChoice& choice, std::string& out) mutable {
    choice.for_each_offer([&](Route offer) {
      if (offer.is_accepted() ? only_rejected : only_accepted) return;
      offer.is_accepted() ? choice.unpack(offer, listing.attributes)
                          : choice.unpack_received(offer, listing.attributes);
      if (!listing.filter.matches(offer, listing.attributes)) return;
      const ShownRoute shown = shown_offer(offer, listing.attributes);
      const std::string fields = offer_fields(router, choice, offer);
      if (!offer.is_accepted()) {
        list_rejected(listing.printer, router, shown, offer, choice.group(), out, fields);
        return;
      }
      const bool is_best = offer == choice.installed();
      listing.printer.set_route(shown);
      listing.printer.annotate(fields, is_best ? "  (best)" : "");
      listing.printer.annotate(R"(,"accepted":true)", "");
      if (!is_best) {
        print_offer(listing.printer, router, offer, choice.group(), out);
        return;
      }
      for_each_path_id(listing.printer, router, offer, choice.group(),
                       [&](PrefixGroup part) { ages.print(listing.printer, router, part, out); });
    });
  };
  return list_choices(router, request, list);
}

Answer show_unexported(const Router& router, Request& request) {
  const NeighborRef recipient{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list = [recipient, &router](Listing& listing, const UniformChoice& choice,
                                         std::string& out) {
    const Slot slot = recipient->slot();
    const ExportProfile* profile = router.output().profile(slot);
    if (profile == nullptr || !choice.installed() ||
        !profile->families[listing.selection.prefixes().family(choice.group().page)])
      return;
    split_for_export(*profile, choice.group(), [&](PrefixGroup group) {
      list_unexported(listing, router, slot, choice, group, out);
    });
  };
  return list_choices(router, request, list);
}

Answer show_received(const Router& router, Request& request) {
  const NeighborRef sender{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list = [sender, &router](Listing& listing, const UniformChoice& choice,
                                      std::string& out) {
    for (const Slot slot : sender->slots()) {
      if (const auto offer = choice.offered_by(slot))
        list_received(listing, router, choice, *offer, out);
    }
  };
  return list_choices(router, request, list);
}

Answer show_advertised(const Router& router, Request& request) {
  const NeighborRef recipient{router, neighbor_in(router, request.take("NEIGHBOR"))};
  const auto list = [recipient, &router, &output = router.output()](
                        Listing& listing, const UniformChoice& choice, std::string& out) {
    const Slot slot = recipient->slot();
    const ExportProfile* profile = output.profile(slot);
    if (const PathSender* sender = router.path_sender(slot)) {
      const Family family = listing.selection.prefixes().family(choice.group().page);
      list_paths(listing, *sender, profile->path_ids[family], choice, out);
      return;
    }
    if (profile == nullptr || !choice.is_advertised_to(slot)) return;
    split_for_export(*profile, choice.group(), [&](PrefixGroup group) {
      list_advertised(listing, output, slot, choice, group, out);
    });
  };
  // Until the marks are complete, a route that was never sent would look as if it had been.
  return [recipient, &output = router.output(), listing = list_choices(router, request, list)](
             std::string& out, Instant now) mutable -> Resume {
    if (output.is_revising(recipient->slot())) return now;
    return listing(out, now);
  };
}

}  // namespace kestrel::control
