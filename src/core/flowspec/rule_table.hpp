#pragma once

#include "core/flowspec/action.hpp"
#include "core/flowspec/validator.hpp"
#include "core/wire/update_decoder.hpp"

namespace kestrel::flow {

// One source's rule for a match.
struct RuleOffer {
  Slot source = local_slot;
  std::shared_ptr<const Attributes> attributes;  // as received
  PathFault fault = PathFault::none;
  bool is_over_limit = false;
  Instant lease_ends = never;
  // These follow from the above and the settings.
  std::uint32_t preference = 0;
  Reach reach = Reach::nobody;
  const char* rejection = nullptr;
  std::optional<Claim> claim{};  // unless it is rejected, or valid whatever the routes are
};

// Between two rules that are both valid, or both not.
bool is_preferred(const RuleOffer& one, const RuleOffer& other, std::span<const Source> sources);

struct Entry {
  std::uint64_t id = 0;           // names its counter in the kernel
  std::vector<RuleOffer> offers;  // the best first
  bool is_used = false;           // the first is valid

  [[nodiscard]] const RuleOffer* best() const { return is_used ? &offers.front() : nullptr; }
};

// Every source's rules, in the order in which they apply, and the best for each match.
class RuleTable {
 public:
  using Entries = std::map<Match, Entry>;

  explicit RuleTable(Selection selection) : selection_{selection}, validator_{selection} {}

  // In place of that source's earlier one.
  void put(const Match& match, RuleOffer offer);
  void erase(const Match& match, Slot source);
  [[nodiscard]] const RuleOffer* find(const Match& match, Slot source) const;
  [[nodiscard]] const Entries& entries() const { return entries_; }
  // For a handover.
  void set_id(const Match& match, std::uint64_t id);

  [[nodiscard]] bool is_valid(const RuleOffer& offer) const;
  [[nodiscard]] std::string objection(const RuleOffer& offer) const;
  [[nodiscard]] Validator& validator() { return validator_; }
  [[nodiscard]] bool is_busy() const { return !undecided_.empty() || validator_.is_busy(); }
  // A slice of validation, for which all routes must be decided.
  void validate() { validator_.advance(undecided_); }
  // Returns the matches whose best rule may have changed. Call it before reading the entries.
  std::set<Match> decide();

 private:
  [[nodiscard]] bool is_better(const RuleOffer& one, const RuleOffer& other) const;

  Selection selection_;
  Validator validator_;
  Entries entries_;
  std::set<Match> undecided_;
  std::uint64_t last_id_ = 0;
};

}  // namespace kestrel::flow
