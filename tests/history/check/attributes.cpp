#include "check/attributes.hpp"

#include <algorithm>

#include "check/offers.hpp"

namespace history {
namespace {

constexpr std::array preference_by_source{400U, 300U, 200U, 100U};

const char* fault_inside_member(Source source, Asn own, Build build, const Update& update) {
  if (update.preference != preference_by_source.at(std::to_underlying(source))) {
    return "its LOCAL_PREF is not that of its source";
  }
  const bool tagged = std::ranges::count(update.communities, Community{own, 1, 1}) > 0;
  const bool owes_tag =
      source == Source::own_member ? build != Build::released : source == Source::customer;
  if (tagged != owes_tag) return "the tag is for own and customers' routes, and for all of them";
  const bool restricted = source > Source::customer;
  if (update.only_to_customer.has_value() != restricted) {
    return "only-to-customer is for peers' and providers' routes, and for all of them";
  }
  return nullptr;
}

const char* fault_outside_member(Relation to, Asn own, const Update& update) {
  if (update.preference) return "LOCAL_PREF leaves the member";
  if (to == Relation::provider) {
    return update.only_to_customer ? "only-to-customer goes to a provider" : nullptr;
  }
  if (!update.only_to_customer) return "only-to-customer is missing";
  if (to == Relation::peer && update.only_to_customer != own) {
    return "another network's only-to-customer goes to a peer";
  }
  return nullptr;
}

}  // namespace

const char* fault_in_attributes(const Record& record, RouterId router, const Link& to,
                                const Update& update) {
  if (update.next_hop && update.next_hop != address_of(to.session, to.side)) {
    return "the next hop is not its address on that session";
  }
  const Scenario& scenario = record.scenario;
  const Asn own = scenario.routers[router].asn;
  if (to.relation != Relation::colleague) return fault_outside_member(to.relation, own, update);
  return fault_inside_member(source_at_colleague(scenario, router, update.path), own,
                             record.settings.build_of(router), update);
}

}  // namespace history
