// What the writer does only for a route server's clients.

#include "core/output/update_writer.hpp"

namespace kestrel {

void UpdateWriter::choose_for(SlotMask clients, PrefixGroup group) {
  const std::size_t earlier = client_routes_.size();
  clients_.choose(recipients_, group, clients, client_routes_);
  client_route_bytes_.resize(bank_size);
  for (const ClientRoute& route : std::span{client_routes_}.subspan(earlier)) {
    if (route.offer == OfferId::none) continue;
    const std::size_t bytes = table_.offers[route.offer].words().size_bytes() +
                              std::size_t{4} * count_bits(route.group.prefixes);
    for (const unsigned position : SetBits{route.clients}) {
      most_client_route_bytes_ =
          std::max(most_client_route_bytes_, client_route_bytes_[position] += bytes);
    }
  }
}

// The clients that already hold the route being announced. It may narrow the group.
SlotMask UpdateWriter::keeping_route(SlotMask targets, RowIndex row, PrefixGroup& group) const {
  targets &= recipients_.clients();
  if (targets != 0) targets &= deliveries_.of(table_.page(group.page), row).advertised;
  if (targets == 0) return 0;
  return targets & deliveries_.holdings().having(table_.offers[offer_].source(), group);
}

// Those that hold nothing may be named too, which keeps the holdings few. Only a client's offer is
// followed closely enough to know that it has stayed as it was sent.
void UpdateWriter::note_holders(PrefixGroup group, SlotMask clients) {
  const Assessment route = table_.offers[offer_].assessment();
  deliveries_.holdings().note(group.page,
                              {route.source, !route.is_served, clients, group.prefixes});
}

void UpdateWriter::write_client_routes() {
  std::ranges::sort(client_routes_, {}, [](const ClientRoute& route) {
    return std::tuple{route.offer, route.prepends, route.clients, route.group.page,
                      lowest_bit(route.group.prefixes)};
  });
  for (const ClientRoute& route : client_routes_) {
    const PageId id = route.group.page;
    for_each_row(table_, route.group, [&](PrefixGroup part, RowIndex row) {
      const SlotMask holders = route.clients & deliveries_.of(table_.page(id), row).advertised;
      if (route.offer != OfferId::none) {
        start_route(route.offer, table_.prefixes.family(id), route.prepends);
        announce_route(id, table_.isolate(part), route.clients, 0);
      } else if (holders != 0) {
        withdraw({id, table_.isolate(part)}, holders, 0);
      }
    });
  }
  client_routes_.clear();
  client_route_bytes_.clear();
  most_client_route_bytes_ = 0;
}

// Moves the block from its first recipient's buffer to the shared messages, if all get it as it is.
bool UpdateWriter::try_share_with_clients(Block& block) {
  if ((block.recipients & ~recipients_.clients()) != 0 || !block.next_hops.empty() ||
      std::has_single_bit(block.recipients)) {
    return false;
  }
  Buffer& first = *recipients_[lowest_bit(block.recipients)].out;
  shared_.announcements.bytes().append(first.bytes().subspan(block.start));
  block.shared_before += first.size() - block.start;
  first.truncate(block.start);
  address_shared(shared_.announcements, std::exchange(block.recipients, 0),
                 std::exchange(block.counters, {}));
  return true;
}

void UpdateWriter::address_shared(SharedMessages::Section& section, SlotMask clients,
                                  OutputCounters written) {
  section.address(clients);
  for (const unsigned position : SetBits{clients}) {
    recipients_[position].counters->updates += written.updates;
    recipients_[position].counters->prefixes += written.prefixes;
  }
}

// Only their withdrawals are written.
void UpdateWriter::choose_no_route_for(SlotMask clients, PrefixGroup group) {
  const auto earlier = std::ssize(client_routes_);
  clients_.choose(recipients_, group, clients, client_routes_);
  const auto is_route = [](const ClientRoute& owed) { return owed.offer != OfferId::none; };
  client_routes_.erase(
      std::remove_if(client_routes_.begin() + earlier, client_routes_.end(), is_route),
      client_routes_.end());
}

}  // namespace kestrel
