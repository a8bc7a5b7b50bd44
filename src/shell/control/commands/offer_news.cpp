#include "shell/control/commands/offer_news.hpp"

#include "shell/control/commands/routes.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {

OfferNews::Sender OfferNews::sender_in(Slot slot) const {
  const Source& source = router_.selection().sources()[slot];
  return {slot, source.address, source.port};
}

monitor::ChangedPrefixes& OfferNews::of(Slot source) {
  const auto [found, is_new] = backlogs_.try_emplace(sender_in(source));
  Backlog& backlog = found->second;
  if (!is_new) return backlog.changed;
  const Neighbor* neighbor = router_.neighbor_at(source);
  const bool is_present =
      neighbor != nullptr && neighbor->config().session.address == found->first.address;
  backlog.fields =
      fmt::format(R"("name":{},)", is_present ? to_json(neighbor->config().name) : "null");
  // A path's own identifier is gone once it is withdrawn.
  const bool is_further_path = router_.selection().sources()[source].first_slot != local_slot;
  if (is_further_path) backlog.fields += fmt::format(R"("further_path":{},)", source);
  return backlog.changed;
}

PrefixMask OfferNews::in_page(PageId page) const {
  PrefixMask prefixes = 0;
  for (const auto& [sender, backlog] : backlogs_) prefixes |= backlog.changed.in_page(page);
  return prefixes;
}

void OfferNews::tell_next(RoutePrinter& printer, std::string_view lead_of_offer,
                          std::string_view lead_of_withdrawal, std::string& out) {
  auto turn = backlogs_.upper_bound(last_told_);
  if (turn == backlogs_.end()) turn = backlogs_.begin();
  last_told_ = turn->first;
  Backlog& backlog = turn->second;
  const std::string_view fields = printer.is_json() ? std::string_view{backlog.fields} : "";
  const Selection selection = router_.selection();

  const PrefixGroup group = backlog.changed.take();
  PrefixGroup withdrawn = group;
  if (sender_in(last_told_.slot) == last_told_) {
    printer.set_lead(fmt::format("{}{}", lead_of_offer, fields));
    selection.for_each_uniform(group, [&](const UniformChoice& choice) {
      const std::optional<Route> offer = choice.offered_by(last_told_.slot);
      if (!offer) return;
      withdrawn.prefixes &= ~choice.group().prefixes;
      choice.unpack_received(*offer, attributes_);
      print_received(printer, router_, *offer, attributes_, choice.group(), out);
    });
  }
  if (withdrawn.prefixes != 0) {
    const std::string address = to_string(last_told_.address);
    printer.set_lead(fmt::format("{}{}", lead_of_withdrawal, fields));
    printer.set_no_route();
    printer.annotate(fmt::format(R"(,"neighbor":"{}")", address), "  by " + address);
    printer.print(selection.prefixes(), withdrawn, out);
  }
  if (backlog.changed.empty()) backlogs_.erase(turn);
}

}  // namespace kestrel::control
