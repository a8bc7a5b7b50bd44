#include "core/handover/digests.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/output/shared_rules.hpp"

namespace kestrel::handover {
namespace {

// The sum of each prefix's hash times that of its attributes, so it can be added up in any groups.
class BankDigests {
 public:
  BankDigests(const Table& table, Outbox& outbox) : table_{table}, outbox_{outbox} {}

  void add_row(RowId row, SlotMask recipients) {
    const OfferId route = table_.rows[row].installed;
    if (route == OfferId::none) return;
    PrefixGroup room;
    add_route(route, table_.rows.members(row, room),
              recipients & ~bank_.clients() & outbox_.audience(route));
    const SlotMask clients = recipients & bank_.clients(family_of(route));
    if (clients == 0) return;
    ClientRoutes& routes = outbox_.clients()->routes();
    const auto shares = routes.choose(row, clients, false);
    if (std::ranges::none_of(shares, &ClientRoutes::Share::tags)) {
      add_shares(shares);
    } else {
      bank_.for_each_kind(clients, 0, [&](SlotMask kind, const ExportProfile& /*profile*/) {
        add_shares(routes.choose(row, kind, false));
      });
    }
    outbox_.clients()->forms().trim();
  }

  void add_to(std::vector<std::uint64_t>& digests) const {
    for (const auto& [key, sum] : sums_) {
      const auto& [recipients, our_next_hop] = key;
      for (const unsigned position : SetBits{recipients}) {
        digests[slot_at(bank_.bank(), position)] +=
            sum * (our_next_hop == no_next_hop ? 1 : hash_of_next_hop(position, our_next_hop));
      }
    }
  }

 private:
  // Otherwise a family. Recipients of one kind differ only in our next hop.
  static constexpr std::uint8_t no_next_hop = all_families.size();

  void add_shares(std::span<const ClientRoutes::Share> shares) {
    for (const ClientRoutes::Share& share : shares) {
      if (share.form == ClientForms::Id::none) continue;
      const auto [lead, attributes] = outbox_.clients()->forms().bytes_of(share.form);
      const std::uint64_t hash = XXH3_64bits_withSeed(attributes.data(), attributes.size(),
                                                      XXH3_64bits(lead.data(), lead.size()));
      sums_[{share.clients, no_next_hop}] += hash_of(share.ids) * (hash | 1U);
    }
  }

  void add_route(OfferId offer, std::span<const PrefixGroup> ids, SlotMask recipients) {
    places_.clear();
    for (const PrefixGroup group : ids) {
      table_.for_each_place(
          offer, group, [&](PrefixGroup /*ids*/, PrefixGroup some) { places_.push_back(some); });
    }
    const auto add_for = [&](SlotMask kind, const ExportProfile& profile) {
      const auto add = [&](const ExportJudge::Outcome& outcome) {
        const bool is_tailed = table_.offers.rank(offer).is_tailed();
        if (outcome.route != nullptr)
          add_outcome(outcome, kind & ~(is_tailed ? bank_.on_tail(outcome.label) : 0));
      };
      judge_.begin(offer, profile);
      for (const PrefixGroup group : places_) judge_.for_each(group, add);
    };
    for_each_lot(table_, bank_, offer, places_, recipients,
                 [&](SlotMask those, const ExportProfile& profile, const OwnTags& tags) {
                   tags.empty() ? add_for(those, profile) : bank_.for_each_kind(those, 0, add_for);
                 });
  }

  void add_outcome(const ExportJudge::Outcome& outcome, SlotMask recipients) {
    const Family family = table_.prefixes.family(outcome.places.page);
    const std::uint8_t our_next_hop =
        outcome.route->has_our_next_hop() ? std::to_underlying(family) : no_next_hop;
    sums_[{recipients, our_next_hop}] += hash_of(outcome.places) * hash_of(outcome);
  }

  std::uint64_t hash_of(PrefixGroup places) {
    scratch_.clear();
    table_.prefixes.append_nlri(places, scratch_);
    std::uint64_t sum = 0;
    for (Bytes rest = scratch_.bytes(); !rest.empty(); rest = rest.subspan(encoded_size(rest[0])))
      sum += XXH3_64bits(rest.data(), encoded_size(rest[0]));
    return sum;
  }

  std::uint64_t hash_of(const ExportJudge::Outcome& outcome) {
    constexpr std::array<std::uint8_t, 1> default_route{0};
    const ExportedRoute& route = *outcome.route;
    scratch_.clear();
    route.message().write(default_route, extended_message_limit, scratch_, outcome.to_add);
    if (route.has_our_next_hop()) {
      const Address blank{route.attributes().next_hop.family(), {}};
      NextHop{blank, route.attributes().link_local_next_hop ? std::optional{blank} : std::nullopt}
          .write_to(scratch_.data() + route.message().next_hop_offset());
    }
    return XXH3_64bits(scratch_.data(), scratch_.size()) | 1U;
  }

  [[nodiscard]] std::uint64_t hash_of_next_hop(unsigned position, std::uint8_t family) const {
    std::array<std::uint8_t, 2 * address_size(Family::ipv6)> bytes{};
    if (const auto& ours = bank_[position].profile.next_hop[Family{family}])
      ours->write_to(bytes.data());
    return XXH3_64bits(bytes.data(), bytes.size()) | 1U;
  }

  const Table& table_;
  Outbox& outbox_;
  const Recipients& bank_ = outbox_.recipients();
  ExportJudge judge_{table_};
  std::vector<PrefixGroup> places_;
  Buffer scratch_;
  boost::unordered_flat_map<std::pair<SlotMask, std::uint8_t>, std::uint64_t> sums_;
};

}  // namespace

std::vector<std::uint64_t> export_digests(const Rib& rib, Counted counted) {
  constexpr RowId rows_ahead = 8;
  const Table& table = rib.table();
  std::vector<std::uint64_t> digests(table.sources.size());
  for (const auto& outbox : rib.exporter().outboxes()) {
    BankDigests bank{table, *outbox};
    for (RowId row = 0; row < table.rows.end(); ++row) {
      if (row + 2 * rows_ahead < table.rows.end()) {
        table.offers.prefetch(table.rows[row + 2 * rows_ahead].installed);
        table.offers.prefetch_words(table.rows[row + rows_ahead].installed);
      }
      const Holding holding = outbox->holdings()[row];
      const SlotMask counting =
          counted == Counted::held_routes ? holding.holders : outbox->recipients().all();
      if (counted == Counted::due_routes || !may_be_beaten(rib, row))
        bank.add_row(row, counting & ~holding.owed & ~outbox->aside());
    }
    bank.add_to(digests);
  }
  return digests;
}

}  // namespace kestrel::handover
