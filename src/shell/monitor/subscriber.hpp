#pragma once

#include "core/router/router.hpp"
#include "shell/monitor/changed_prefixes.hpp"

namespace kestrel::monitor {

// Follows a router's sessions and table for as long as it lives, on behalf of an outside reader.
class Subscriber : protected TableObserver, protected NeighborObserver {
 public:
  Subscriber(Router& router, std::function<void()> on_news);
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  Subscriber(Subscriber&&) = delete;
  Subscriber& operator=(Subscriber&&) = delete;
  ~Subscriber() override;

  // The reader has missed something for good, and must start over.
  [[nodiscard]] bool has_fallen_behind() const { return has_fallen_behind_; }

 protected:
  // The prefixes that the reader has yet to hear about. They keep their ids, even if withdrawn.
  [[nodiscard]] virtual PrefixMask unreported(PageId page) const = 0;

  // Call before reading the table. It may bring news.
  void catch_up_with_input() { router_.decide(); }
  // Calls `on_news`, once between two calls of caught_up().
  void have_news();
  void caught_up() {
    is_caught_up_ = true;
    pages_marked_ = 0;
  }
  // The reader falls behind if its backlog grows while memory is nearly short.
  void mark(ChangedPrefixes& backlog, PrefixGroup group);
  void fall_behind() const;

 private:
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const final;

  Router& router_;
  std::function<void()> on_news_;
  bool is_caught_up_ = false;
  std::size_t pages_marked_ = 0;  // since then
  // Found out while the table collects ids.
  mutable bool has_fallen_behind_ = false;
  mutable PageId last_page_asked_ = 0;
  mutable std::size_t ids_held_ = 0;
};

}  // namespace kestrel::monitor
