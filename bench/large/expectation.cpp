#include "expectation.hpp"

#include <fmt/format.h>

namespace kestrel::bench::large {

std::vector<std::vector<Digest>> Expectation::tables(
    std::span<const std::uint32_t> receivers) const {
  std::vector all(receivers.size(), std::vector<Digest>(model_.keys.size()));
  setup_.in_parallel(model_.bases.size(), [&](std::uint32_t base) {
    if (is_invalid(base)) return;
    std::vector<Offer> offers;
    for (std::uint32_t prefix = model_.bases[base].first; prefix < model_.bases[base].end;
         ++prefix) {
      if (model_.atoms[prefix] == prefix || replayed_.contains(prefix) ||
          replayed_.contains(prefix - 1))
        offers = offers_for(base, prefix);
      for (std::size_t at = 0; at < receivers.size(); ++at)
        all[at][prefix] = choose(receivers[at], offers, base, model_.keys[prefix]);
    }
  });
  return all;
}

bool Expectation::is_invalid(std::uint32_t base) const {
  return mix(base + 77) % 1000 < invalid_in_thousand && !model_.is_closing(base);
}

// The best first.
std::vector<Expectation::Offer> Expectation::offers_for(std::uint32_t base,
                                                        std::uint32_t prefix) const {
  std::vector<Offer> offers;
  const auto replayed = replayed_.find(prefix);
  const std::vector<std::uint32_t>& feeds = model_.bases[base].feeds;
  for (std::uint32_t at = 0; at < (feeds.empty() ? setup_.feeds : feeds.size()); ++at) {
    const std::uint32_t feed = feeds.empty() ? at : feeds[at];
    Offer offer{.feed = feed, .set = model_.set_of(feed, base, prefix)};
    const bool is_replayed = replayed != replayed_.end() && replayed->second.contains(feed);
    if (is_replayed) offer.route = replayed->second.at(feed);
    if (!is_present[feed] || (is_replayed && !offer.route)) continue;
    offer.rank = (feed == demoted ? 1000 : 0) +
                 (offer.route ? offer.route->path.size() : model_.path_length(base, offer.set));
    offers.push_back(std::move(offer));
  }
  std::ranges::sort(offers, {},
                    [](const Offer& offer) { return std::pair{offer.rank, offer.feed}; });
  return offers;
}

bool Expectation::refuses(std::uint32_t receiver, const Route& route, Key key) const {
  const std::uint32_t number = receiver + 1000 * edition;
  if (rules == "filter") return std::ranges::count(route.path, 3000 + number % 2000) != 0;
  if (rules == "prefix")
    return length_of(key) >= 16 && (address_of(key) >> 16) % 1021 == number % 1021;
  const std::uint32_t community =
      (1000 + number % 4) << 16 | (100 * (number / 4 % 8) + number / 32 % 20);
  return rules == "community" && std::ranges::count(route.communities, community) != 0;
}

// Only a route server, or a reflector with ADD-PATH, passes over a route that the receiver may not
// have. Customers get one path even with ADD-PATH.
Digest Expectation::choose(std::uint32_t receiver, std::span<Offer> offers, std::uint32_t base,
                           Key key) const {
  const std::uint64_t tag = rules == "tag" ? mix((64000 + edition) << 16 | receiver) : 0;
  const bool gets_several = setup_.add_path && setup_.kind != "transit";
  Digest sum = 0;
  unsigned count = 0;
  std::uint64_t best = 0;
  for (Offer& offer : offers) {
    if (count >= (gets_several ? 16 : 1) || (count >= 2 && offer.rank != best)) break;
    if (!offer.route) offer.route = model_.route(offer.feed, base, offer.set);
    if (offer.feed == receiver || refuses(receiver, *offer.route, key)) {
      if (setup_.is_server() || gets_several) continue;
      break;
    }
    if (count++ == 0) best = offer.rank;
    sum += digest_of(offer.route->hash() + tag, offer.feed == 0);
  }
  return sum;
}

std::vector<Buffer> Expectation::replay(const std::string& file, std::uint32_t laps) {
  std::vector<Key> known{model_.keys.begin(), model_.keys.end() - setup_.feeds};
  std::ranges::sort(known);
  std::vector<Buffer> streams(setup_.feeds);
  const auto add = [&](std::uint32_t feed, const std::optional<Route>& route,
                       std::vector<Key> keys) {
    for (Key& key : keys) key = *std::min(std::ranges::lower_bound(known, key), known.end() - 1);
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    append_updates(streams[feed], setup_.sender(feed), route ? &*route : nullptr, keys);
    for (const Key key : std::span{keys}.first(laps == 1 ? keys.size() : 0))
      replayed_[model_.numbers.at(key)][feed] = route;
  };
  for (; laps > 0; --laps, ++laps_) {
    for (Words words{file}; !words.empty();) {
      const std::uint32_t feed = words.take() % setup_.feeds;
      Route route{words.take_list(), words.take_list()};
      route.path.front() = first_asn + feed;
      route.communities.push_back(64500U << 16 | laps_);
      add(feed, route, words.take_keys());
      add(feed, std::nullopt, words.take_keys());
    }
  }
  return streams;
}

void Expectation::write_roas(std::ostream& out) const {
  out << R"({"roas":[)";
  for (std::uint32_t base = 0; base < model_.bases.size(); ++base) {
    const Model::Base& its = model_.bases[base];
    for (std::uint32_t prefix = its.first; prefix < its.end; ++prefix) {
      const Key key = model_.keys[prefix];
      out << fmt::format(
          R"({}{{"asn":{},"prefix":"{}.{}.{}.{}/{}","maxLength":{},"ta":"t","expires":4000000000}})",
          prefix == 0 ? "" : ",\n", is_invalid(base) ? 699'000 : its.path.back(), key >> 32,
          key >> 24 & 0xff, key >> 16 & 0xff, key >> 8 & 0xff, length_of(key), length_of(key));
    }
  }
  out << "]}\n";
}

}  // namespace kestrel::bench::large
