#pragma once

#include <map>

#include "core/router/router.hpp"
#include "shell/control/text/route_printer.hpp"
#include "shell/monitor/changed_prefixes.hpp"

namespace kestrel::control {

// The offers that a `watch` has yet to hear about. It is told their state when it gets to them.
class OfferNews {
 public:
  explicit OfferNews(const Router& router) : router_{router} {}

  // The backlog of whoever has that slot now. The caller must leave it with some prefix.
  monitor::ChangedPrefixes& of(Slot source);
  // Prints one page's worth. Senders take turns, so that a busy one does not hide the others.
  void tell_next(RoutePrinter& printer, std::string_view lead_of_offer,
                 std::string_view lead_of_withdrawal, std::string& out);
  void clear() { backlogs_.clear(); }

  [[nodiscard]] bool empty() const { return backlogs_.empty(); }
  [[nodiscard]] PrefixMask in_page(PageId page) const;

 private:
  // Another neighbor may have the slot by the time that a slow reader hears of it.
  struct Sender {
    Slot slot = local_slot;
    Address address;
    std::uint16_t port = 0;

    auto operator<=>(const Sender&) const = default;
  };
  struct Backlog {
    std::string fields;  // JSON members that name the sender
    monitor::ChangedPrefixes changed;
  };

  [[nodiscard]] Sender sender_in(Slot slot) const;

  const Router& router_;
  std::map<Sender, Backlog> backlogs_;
  Sender last_told_;
  Attributes attributes_;
};

}  // namespace kestrel::control
