#pragma once

#include "core/router/router.hpp"

namespace kestrel::control {

// Notes when the installed routes last changed, with and without some excepted prefixes.
class ChangeTracker : private TableObserver {
 public:
  explicit ChangeTracker(Router& router);
  ChangeTracker(const ChangeTracker&) = delete;
  ChangeTracker& operator=(const ChangeTracker&) = delete;
  ChangeTracker(ChangeTracker&&) = delete;
  ChangeTracker& operator=(ChangeTracker&&) = delete;
  ~ChangeTracker() override { router_.rib().installer.remove_observer(*this); }

  void set_exceptions(std::span<const Prefix> prefixes);
  [[nodiscard]] std::optional<Instant> last_change() const { return last_change_; }
  [[nodiscard]] std::optional<Instant> last_tracked_change() const { return last_tracked_change_; }

 private:
  void route_changed(const RouteChange& change) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override {
    return page < excepted_.size() ? excepted_[page] : 0;
  }

  Router& router_;
  std::vector<PrefixMask> excepted_;  // by page
  std::optional<Instant> last_change_;
  std::optional<Instant> last_tracked_change_;
};

}  // namespace kestrel::control
