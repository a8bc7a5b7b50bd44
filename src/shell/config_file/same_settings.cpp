#include "shell/config_file/same_settings.hpp"

#include "core/policy/rule_filter.hpp"

namespace kestrel {

// The compiler compares the members, so that a new setting cannot be forgotten. Where its `==` is
// too strict, as for a pointer, `loaded` borrows the running value meanwhile.
bool have_same_settings(const Config& running, Config& loaded) {
  if (running.neighbors.size() != loaded.neighbors.size() ||
      running.originations.size() != loaded.originations.size()) {
    return false;
  }
  std::vector<std::function<void()>> returns;
  const auto borrow = [&](auto& member, const auto& value) {
    returns.emplace_back(
        [&member, own = std::exchange(member, value)]() mutable { member = std::move(own); });
  };
  using SharedFilter = std::shared_ptr<const Filter>;
  const auto borrow_if_alike = [&](SharedFilter& filter, const SharedFilter& other) {
    if (filter && other && filter->fingerprint() == other->fingerprint() &&
        have_same_reason_codes(*filter, *other))
      borrow(filter, other);
  };
  for (std::size_t i = 0; i < loaded.neighbors.size(); ++i) {
    borrow_if_alike(loaded.neighbors[i].import_filter, running.neighbors[i].import_filter);
    borrow_if_alike(loaded.neighbors[i].export_filter, running.neighbors[i].export_filter);
  }
  for (std::size_t i = 0; i < loaded.originations.size(); ++i) {
    borrow_if_alike(loaded.originations[i].filter, running.originations[i].filter);
    borrow(loaded.originations[i].location, running.originations[i].location);
  }
  if (loaded.fib && running.fib) borrow_if_alike(loaded.fib->install, running.fib->install);
  if (are_equal(loaded.server, running.server)) borrow(loaded.server, running.server);
  borrow(loaded.originated_lines, running.originated_lines);
  borrow(loaded.warnings, running.warnings);
  const bool is_same = loaded == running;
  for (const auto& give_back : returns) give_back();
  return is_same;
}

}  // namespace kestrel
