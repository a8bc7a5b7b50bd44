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
        withdraw(id, table_.isolate(part), holders, 0);
      }
    });
  }
  client_routes_.clear();
  client_route_bytes_.clear();
  most_client_route_bytes_ = 0;
}

void UpdateWriter::share_with(SlotMask clients, OutputCounters written) {
  if (clients != shared_with_) count_shared();
  shared_with_ = clients;
  shared_counters_.updates += written.updates;
  shared_counters_.prefixes += written.prefixes;
  shared_.address(clients);
  fullest_ = std::max(fullest_, shared_.bytes().size());
}

void UpdateWriter::count_shared() {
  for (const unsigned position : SetBits{std::exchange(shared_with_, 0)}) {
    recipients_[position].counters->updates += shared_counters_.updates;
    recipients_[position].counters->prefixes += shared_counters_.prefixes;
  }
  shared_counters_ = {};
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
