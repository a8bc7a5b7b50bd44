#pragma once

#include "core/table/route_labels.hpp"

namespace kestrel {

// A view of one source's offer, with what is the same for all the prefixes that it is made for.
// Its other attributes are read through a `UniformChoice`. It is valid until the table changes.
class Route {
 public:
  using Path = boost::container::small_vector<std::uint32_t, 16>;

  // The path is that for the prefix `example`.
  Route(const Table& table, OfferId id, PrefixId example)
      : table_{&table}, id_{id}, example_{example} {}

  [[nodiscard]] Slot slot() const { return offer().source(); }
  // With ADD-PATH, a neighbor's routes have several slots, and this is the neighbor's own.
  [[nodiscard]] Slot neighbor_slot() const { return table_->neighbor_of(slot()); }
  [[nodiscard]] const Source& source() const { return table_->sources[slot()]; }
  [[nodiscard]] bool is_own() const { return slot() == local_slot; }
  [[nodiscard]] std::optional<Relationship> giver() const { return table_->giver_of(id_); }
  // The default route that stands in while none is learned. It leads nowhere.
  [[nodiscard]] bool is_made_up() const {
    return is_own() && assessment().reach == Reach::default_route_takers;
  }
  [[nodiscard]] Assessment assessment() const { return offer().assessment(); }
  // From a route server's client.
  [[nodiscard]] bool is_served() const { return assessment().is_served; }
  [[nodiscard]] bool discards() const { return assessment().discards; }
  // By import. Whether it can be installed also depends on its source.
  [[nodiscard]] bool is_accepted() const { return offer().is_eligible(); }
  [[nodiscard]] Path path() const {
    const Offer::Words head = offer().attributes().path();
    Path path{head.begin(), head.end()};
    if (!offer().is_tailed()) return path;
    const Label label = label_of(*table_, id_, example_);
    std::ranges::copy(words_in(parts_of(label).tail), std::back_inserter(path));
    return path;
  }
  // Whether it began in the AS of the neighbor that sent it.
  [[nodiscard]] bool is_senders_own() const {
    return std::ranges::all_of(path(), [&](std::uint32_t asn) { return Asn{asn} == source().asn; });
  }
  [[nodiscard]] GivenHop next_hop() const { return source().next_hop_of(offer()); }
  // The metric of the host's route to the next hop.
  [[nodiscard]] std::uint32_t cost() const { return source().cost_of(offer()); }

  // For the stages inside the core, which work on the packed form.
  [[nodiscard]] OfferId id() const { return id_; }
  [[nodiscard]] Offer offer() const { return table_->offers[id_]; }

  // Of routes for one prefix.
  bool operator==(const Route& other) const { return id_ == other.id_; }

 private:
  const Table* table_;
  OfferId id_;
  PrefixId example_;
};

}  // namespace kestrel
