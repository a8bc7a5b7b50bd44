// FlowSpec's rules, and what each neighbor holds of them.

#include "core/handover/attributes.hpp"
#include "core/handover/parts.hpp"
#include "core/router/flow_router.hpp"

namespace kestrel::handover {
namespace {

struct SavedMatch {
  Family family{};
  Buffer nlri;

  [[nodiscard]] flow::Match match() const {
    auto decoded = flow::Match::decode(family, nlri.bytes());
    if (!decoded) throw Error{decoded.error()};
    return std::move(*decoded);
  }
  void carry(auto& archive) {
    archive("family", family);
    archive("nlri", nlri);
  }
};

void carry_rule(auto& archive, auto& offer) {
  archive("attributes", offer.attributes);
  archive("path fault", offer.fault);
  archive("over limit", offer.is_over_limit);
  archive("lease ends", offer.lease_ends);
}

}  // namespace

void save_flow_rules(Router& router, Saver& state) {
  FlowRouter* flows = router.flows();
  if (flows == nullptr) return;
  for (const auto& [match, entry] : flows->table().entries()) {
    for (const flow::RuleOffer& offer : entry.offers) {
      state.group("flow rule", [&](Saver& record) {
        SavedMatch{match.family(), match.encode()}.carry(record);
        record("id", entry.id);
        record("neighbor", NeighborNumber{offer.source});
        carry_rule(record, offer);
      });
    }
  }
  for (const auto& [slot, exchange] : flows->exchanges()) {
    state.group("flow session", [&](Saver& record) {
      record("neighbor", NeighborNumber{slot});
      record("owes end of rib", exchange.owes_end_of_rib);
      record("heeded", exchange.heeded);
      for (const auto& [match, digest] : exchange.held) {
        record.group("held", [&](Saver& held) {
          SavedMatch{match.family(), match.encode()}.carry(held);
          held("digest", digest);
        });
      }
    });
  }
}

void load_flow_rules(Loading& loading) {
  const auto source_in = [&](Loader& record) {
    NeighborNumber number = 0;
    record("neighbor", number);
    return loading.slot_of(number);
  };
  const auto match_in = [](Loader& record) {
    SavedMatch saved;
    saved.carry(record);
    return saved.match();
  };
  loading.state.group("flow rule", [&](Loader& record) {
    std::uint64_t id = 0;
    record("id", id);
    flow::RuleOffer offer{.source = source_in(record)};
    carry_rule(record, offer);
    if (!offer.attributes) throw Error{"a FlowSpec rule has no attributes"};
    loading.router.use_flows().take_over(match_in(record), id, std::move(offer));
  });
  loading.state.group("flow session", [&](Loader& record) {
    FlowRouter::Exchange& exchange = loading.router.use_flows().exchanges().at(source_in(record));
    record("owes end of rib", exchange.owes_end_of_rib);
    record("heeded", exchange.heeded);
    record.group("held", [&](Loader& held) { held("digest", exchange.held[match_in(held)]); });
  });
  if (FlowRouter* flows = loading.router.flows()) flows->finish_validating();
}

}  // namespace kestrel::handover
