#include "core/output/steering.hpp"

#include "core/output/recipients.hpp"

namespace kestrel {
namespace {

constexpr unsigned before_prepends = std::to_underlying(Control::prepend_once) - 1;

}  // namespace

Steering::Steering(const Recipients& bank, Offer route) {
  if (!route.assessment().is_steered() || bank.clients() == 0) return;
  const ControlCommunities& controls = bank[lowest_bit(bank.clients())].profile.server->controls;
  const auto obey = [&](const std::optional<ControlOrder>& order) {
    if (!order) return;
    const unsigned index = std::to_underlying(order->control);
    named_.at(index) |= bank.in_as(order->client);
    is_private_ = is_private_ || order->control == Control::to_nobody_else;
    if (index > before_prepends && order->client == Asn{0}) {
      prepends_for_others_ = std::max(prepends_for_others_, index - before_prepends);
    }
  };
  const PackedAttributes attributes = route.attributes();
  for (const std::uint32_t community : attributes.communities())
    obey(controls.read(Community{community}));
  for (auto rest = attributes.large_communities(); !rest.empty(); rest = rest.subspan(3))
    obey(controls.read(LargeCommunity{rest[0], rest[1], rest[2]}));
}

SlotMask Steering::with_prepends(unsigned count) const {
  SlotMask exactly = 0;
  SlotMask unnamed = ~SlotMask{0};
  for (unsigned times = most_control_prepends; times > 0; --times) {
    const SlotMask asked = named_.at(before_prepends + times);
    if (times == count) exactly = asked & unnamed;
    unnamed &= ~asked;
  }
  return count == prepends_for_others_ ? exactly | unnamed : exactly;
}

unsigned Steering::prepends_for(unsigned position) const {
  unsigned count = 0;
  while ((with_prepends(count) & bit(position)) == 0) ++count;
  return count;
}

}  // namespace kestrel
