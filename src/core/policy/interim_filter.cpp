#include "core/policy/interim_filter.hpp"

#include <bit>
#include <unordered_map>
#include <utility>

#include "core/policy/fingerprint.hpp"
#include "core/policy/roa_table.hpp"

namespace kestrel {
namespace {

// The class of a route in use is the digest of its classes under both sets of rules. Any other
// route has the class that the new rules give it, in which it awaits validation.
using ClassPairs = std::unordered_map<std::uint64_t, std::pair<PrefixClass, PrefixClass>>;

// All share them, since one filter may be given the classes of an equal one.
std::shared_ptr<ClassPairs> class_pairs() {
  thread_local std::weak_ptr<ClassPairs> in_use;
  std::shared_ptr<ClassPairs> pairs = in_use.lock();
  if (!pairs) in_use = pairs = std::make_shared<ClassPairs>();
  return pairs;
}

class InterimFilter final : public Filter {
 public:
  InterimFilter(std::shared_ptr<const Filter> rules, RulesAndRecords earlier)
      : rules_{std::move(rules)}, earlier_{std::move(earlier)} {}

  [[nodiscard]] const Filter& rules() const { return *rules_; }
  [[nodiscard]] const RulesAndRecords& earlier() const { return earlier_; }

  [[nodiscard]] bool depends_on_prefix() const override { return true; }
  [[nodiscard]] bool uses_rpki() const override { return true; }
  [[nodiscard]] bool touches_communities() const override {
    return rules_->touches_communities() || earlier_.filter->touches_communities();
  }
  [[nodiscard]] bool gives_next_hop(const Address& address) const override {
    return rules_->gives_next_hop(address);
  }
  [[nodiscard]] bool sets_next_hops() const override { return rules_->sets_next_hops(); }
  [[nodiscard]] bool defines_ours() const override { return rules_->defines_ours(); }
  [[nodiscard]] bool depends_on_label() const override {
    return rules_->depends_on_label() || earlier_.filter->depends_on_label();
  }
  [[nodiscard]] std::optional<std::uint64_t> classify(LabelParts label) const override {
    return earlier_.filter->classify(label) == 0 ? rules_->classify(label) : std::nullopt;
  }
  [[nodiscard]] PrefixClass classify(const Prefix& prefix, const Attributes& attributes,
                                     const RoaTable* roas) const override {
    const PrefixClass now = rules_->classify(prefix, attributes, roas);
    if (now.awaits_validation) return now;
    const PrefixClass before = earlier_.filter->classify(prefix, attributes, earlier_.roas.get());
    Fingerprint digest;
    digest.add(now.tests_passed, before.tests_passed, before.awaits_validation);
    pairs_->try_emplace(digest.value(), now, before);
    return {digest.value()};
  }
  void prefetch(std::span<const Prefix> prefixes, const RoaTable* roas) const override {
    rules_->prefetch(prefixes, roas);
  }

  Verdict apply(Attributes& attributes, PrefixClass prefix_class) const override {
    const auto run = [](const Filter& filter, Attributes& route, PrefixClass its) {
      return filter.apply(route, its);
    };
    return judge(attributes, prefix_class, run);
  }
  Verdict apply_to_stored(Attributes& attributes, PrefixClass prefix_class,
                          RoutePast past) const override {
    const auto run = [&](const Filter& filter, Attributes& route, PrefixClass its) {
      return filter.apply_to_stored(route, its, past);
    };
    return judge(attributes, prefix_class, run);
  }

  [[nodiscard]] std::uint64_t fingerprint() const override {
    Fingerprint hash;
    hash.add(rules_->fingerprint(), earlier_.filter->fingerprint(),
             std::bit_cast<std::uintptr_t>(earlier_.roas.get()));
    return hash.value();
  }
  [[nodiscard]] std::optional<AffectedRoutes> differences_from(
      const Filter& /*before*/) const override {
    return std::nullopt;
  }

 private:
  Verdict judge(Attributes& attributes, PrefixClass both, const auto& run) const {
    if (both.awaits_validation) return run(*rules_, attributes, both);
    auto [now, before] = (*pairs_)[both.tests_passed];
    Attributes copy = attributes;
    now.awaits_validation = !run(*earlier_.filter, copy, before).accepted;
    return run(*rules_, attributes, now);
  }

  std::shared_ptr<const Filter> rules_;
  std::shared_ptr<ClassPairs> pairs_ = class_pairs();
  RulesAndRecords earlier_;  // from before the first edit of this wait
};

}  // namespace

RulesAndRecords continue_wait(
    const RulesAndRecords& before, std::shared_ptr<const Filter> after,
    const std::function<std::shared_ptr<const RoaTable>()>& list_routes_in_use) {
  if (!before.filter) return {std::move(after), list_routes_in_use()};
  const auto* interim = dynamic_cast<const InterimFilter*>(before.filter.get());
  const Filter& rules = interim != nullptr ? interim->rules() : *before.filter;
  const bool goes_on =
      before.roas && before.roas->is_awaited() && rules.fingerprint() == after->fingerprint();
  if (interim != nullptr || !goes_on)
    after = std::make_shared<const InterimFilter>(std::move(after),
                                                  interim != nullptr ? interim->earlier() : before);
  return {std::move(after), goes_on ? before.roas : list_routes_in_use()};
}

}  // namespace kestrel
