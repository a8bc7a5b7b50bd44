#pragma once

#include "core/config/config.hpp"
#include "core/policy/filter.hpp"
#include "core/selection/selection.hpp"

namespace kestrel {

// `install` in [fib]: which installed routes the operator wants in the kernel. The rules see a
// route as import left it, and what they change is forgotten.
class InstallRules {
 public:
  // Both may be null.
  InstallRules(std::shared_ptr<const Filter> filter, std::shared_ptr<const RoaTable> roas);

  [[nodiscard]] bool empty() const { return !filter_; }
  // They test RPKI, and the first records have not come. So a verdict is only a guess.
  [[nodiscard]] bool awaits_records() const { return awaits_records_; }
  // The prefixes whose installed route the rules reject.
  PrefixMask declined(const Selection& selection, const Choice& choice) {
    return filter_ ? judge_each(selection, choice) : 0;
  }
  // The same for prefixes whose route has these attributes, with its preference in `local_pref`.
  PrefixMask declined(std::span<const Prefix> by_place, PrefixMask places, const Attributes& route,
                      Giver giver);
  std::optional<std::string_view> rule_against(const Selection& selection, PrefixId id);

 private:
  PrefixMask judge_each(const Selection& selection, const Choice& choice);

  std::shared_ptr<const Filter> filter_;
  std::shared_ptr<const RoaTable> roas_;
  bool awaits_records_ = false;
  std::array<Prefix, page_size> prefixes_;
  Attributes route_;
  Attributes scratch_;
  Verdict verdict_;  // the last
};

inline std::shared_ptr<const Filter> install_filter_of(const Config& config) {
  return config.fib ? config.fib->install : nullptr;
}
bool installs_alike(const FibConfig& one, const FibConfig& other);

}  // namespace kestrel
