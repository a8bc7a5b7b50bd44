#include "core/flowspec/rule_table.hpp"

namespace kestrel::flow {

void RuleTable::put(const Match& match, RuleOffer offer) {
  if (offer.claim) validator_.add(*offer.claim, match);  // first, or its finding could be lost
  erase(match, offer.source);
  Entry& entry = entries_[match];
  if (entry.id == 0) entry.id = ++last_id_;
  entry.offers.push_back(std::move(offer));
  undecided_.insert(match);
}

void RuleTable::erase(const Match& match, Slot source) {
  const auto found = entries_.find(match);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  const auto offer = std::ranges::find(entry.offers, source, &RuleOffer::source);
  if (offer == entry.offers.end()) return;
  if (offer->claim) validator_.remove(*offer->claim, match);
  if (offer == entry.offers.begin()) entry.is_used = false;
  entry.offers.erase(offer);
  undecided_.insert(match);
}

const RuleOffer* RuleTable::find(const Match& match, Slot source) const {
  const auto found = entries_.find(match);
  if (found == entries_.end()) return nullptr;
  const auto offer = std::ranges::find(found->second.offers, source, &RuleOffer::source);
  return offer == found->second.offers.end() ? nullptr : &*offer;
}

void RuleTable::set_id(const Match& match, std::uint64_t id) {
  entries_.at(match).id = id;
  last_id_ = std::max(last_id_, id);
}

bool RuleTable::is_valid(const RuleOffer& offer) const {
  return offer.rejection == nullptr &&
         (!offer.claim || validator_.finding(*offer.claim) == Validator::Finding::valid);
}

std::string RuleTable::objection(const RuleOffer& offer) const {
  return offer.claim ? validator_.objection(*offer.claim) : offer.rejection;
}

// RFC 4271 §9.1.2.2 and RFC 4456 §9, but a rule has no next hop, and its MED is not compared.
bool is_preferred(const RuleOffer& one, const RuleOffer& other, std::span<const Source> sources) {
  const auto rank = [&](const RuleOffer& offer) {
    const Source& source = sources[offer.source];
    const Attributes& attributes = *offer.attributes;
    return std::tuple{offer.source != local_slot,
                      ~offer.preference,
                      attributes.path.size(),
                      attributes.origin,
                      source.relationship == Relationship::internal,
                      attributes.originator.value_or(source.id),
                      attributes.cluster_list.size(),
                      source.address,
                      source.port};
  };
  return rank(one) < rank(other);
}

bool RuleTable::is_better(const RuleOffer& one, const RuleOffer& other) const {
  if (is_valid(one) != is_valid(other)) return is_valid(one);
  return is_preferred(one, other, selection_.sources());
}

std::set<Match> RuleTable::decide() {
  for (const Match& match : undecided_) {
    const auto found = entries_.find(match);
    Entry& entry = found->second;
    if (entry.offers.empty()) {
      entries_.erase(found);
      continue;
    }
    std::ranges::sort(entry.offers, std::bind_front(&RuleTable::is_better, this));
    entry.is_used = is_valid(entry.offers.front());
  }
  return std::exchange(undecided_, {});
}

}  // namespace kestrel::flow
