// What each neighbor holds from us, and what it is owed.

#include "core/handover/digests.hpp"
#include "core/handover/parts.hpp"

namespace kestrel::handover {
namespace {

constexpr std::size_t bytes_in_a_record = 256 << 10;

// Neighbors whose route has a deadline of its own. The fields are like those of an audience.
struct SavedCohort {
  NeighborSet members;
  Waits::Second deadline = 0;
  std::optional<NeighborNumber> working_source{};

  void carry(auto& archive) {
    archive("members", members);
    archive("deadline", deadline);
    archive("working source", working_source);
  }
  auto operator<=>(const SavedCohort&) const = default;
};

// Where the neighbors stand on some prefixes.
struct Audience {
  NeighborSet holding;
  NeighborSet owed;
  // In seconds of the monotonic clock. A route server's clients have one of their own.
  Waits::Second deadline = 0;
  Waits::Second clients_deadline = 0;
  // The source of the route that they hold, if it still works. The deadline then moves on.
  std::optional<NeighborNumber> working_source{};
  std::vector<SavedCohort> cohorts{};

  void carry(auto& archive) {
    archive("holding", holding);
    archive("owed", owed);
    archive("deadline?", deadline);
    archive("clients' deadline?", clients_deadline);
    archive("working source?", working_source);
    archive("cohort?", cohorts);
  }
  auto operator<=>(const Audience&) const = default;
};

struct SavedRecipient {
  NeighborNumber neighbor = 0;
  std::uint64_t digest = 0;
  bool is_owed_end_of_rib = false;

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("digest", digest);
    archive("owed End-of-RIB", is_owed_end_of_rib);
  }
};

std::optional<NeighborNumber> source_of(const Rib& rib, OfferId route) {
  if (route == OfferId::none) return std::nullopt;
  return rib.table().offers.source_of(route);
}

void find_cohorts(const Rib& rib, RowId row, Audience& audience) {
  const Waits& waits = rib.exporter().waits();
  std::vector<Cohort> cohorts = waits.cohorts_of(row);
  if (may_be_beaten(rib, row)) {
    const OfferId route = rib.table().rows[row].installed;
    for (const auto& outbox : rib.exporter().outboxes()) {
      if (const SlotMask members = outbox->holdings()[row].up_to_date(); members != 0)
        cohorts.push_back(
            {members, {waits.deadline_for(route), route}, outbox->recipients().bank()});
    }
  }
  for (const auto [members, deadline, bank] : cohorts) {
    audience.cohorts.push_back(
        {NeighborSet(bank + 1), deadline.second, source_of(rib, deadline.held)});
    audience.cohorts.back().members[bank] = members;
  }
}

void find_deadlines(const Rib& rib, RowId row, Audience& audience) {
  audience.deadline = audience.clients_deadline = 0;
  audience.working_source.reset();
  audience.cohorts.clear();
  if (std::ranges::none_of(audience.owed, std::identity{})) return;
  const Waits& waits = rib.exporter().waits();
  bool holds_earlier_routes = false;
  for (const auto& outbox : rib.exporter().outboxes()) {
    const Holding holding = outbox->holdings()[row];
    holds_earlier_routes |= (holding.holders & holding.owed) != 0;
    const Waits::Second second = outbox->clients() ? outbox->clients()->deadline_of(row) : 0;
    if (second != 0 && (audience.clients_deadline == 0 || second < audience.clients_deadline))
      audience.clients_deadline = second;
  }
  const OfferId route = rib.table().rows[row].installed;
  const Waits::Deadline deadline = may_be_beaten(rib, row) && !holds_earlier_routes
                                       ? Waits::Deadline{waits.deadline_for(route), route}
                                       : waits.deadline_of(row);
  audience.deadline = deadline.second;
  audience.working_source = source_of(rib, deadline.held);
  if (holds_earlier_routes && rib.kernel() != nullptr) find_cohorts(rib, row, audience);
}

// Narrows the prefixes to those that have the lowest's.
void find_audience(const Rib& rib, RowId row, PrefixGroup& ids, Audience& audience) {
  const OutputView& output = *rib.table().output;
  output.narrow(ids);
  for (const auto& outbox : rib.exporter().outboxes()) {
    const Holdings& holdings = outbox->holdings();
    Holding holding = holdings[row];
    for (const unsigned position : SetBits{holding.holders & holdings.with_refusals()}) {
      if ((holdings.refused(position, ids.page) & ids.prefixes) != 0)
        holding.holders &= ~bit(position);
    }
    // The kernel may take the route from the next program.
    if (output.standing(row) == Standing::failing || may_be_beaten(rib, row))
      holding.owed = outbox->recipients().all() & ~outbox->aside();
    audience.holding[outbox->recipients().bank()] = holding.holders;
    audience.owed[outbox->recipients().bank()] = holding.owed;
  }
  find_deadlines(rib, row, audience);
}

void save_prefixes(const Rib& rib, Saver& state) {
  const Table& table = rib.table();
  const NeighborSet nobody(rib.exporter().outboxes().size());
  Audience audience{nobody, nobody};
  std::map<Audience, std::uint32_t> numbers;
  Buffer out;
  std::vector<std::pair<std::uint32_t, PrefixMask>> parts;
  for (PageId page = 0; page < table.page_count(); ++page, parts.clear()) {
    for_each_row_in(table, page, [&](PrefixGroup rest, RowId row) {
      for (PrefixGroup ids = rest; rest.prefixes != 0;
           ids.prefixes = rest.prefixes &= ~ids.prefixes) {
        find_audience(rib, row, ids, audience);
        if (audience.holding == nobody && audience.owed == nobody) continue;
        const auto [entry, is_new] = numbers.try_emplace(audience, numbers.size());
        if (is_new) state("audience", audience);
        if (parts.empty() || parts.back().first != entry->second)
          parts.emplace_back(entry->second, 0);
        parts.back().second |= ids.prefixes;
      }
    });
    for (const auto& [number, prefixes] : parts) {
      out.u32(number);
      out.u16(afi_of(table.prefixes.family(page)));
      out.u16(0);
      const std::size_t start = out.size();
      table.prefixes.append_nlri({page, prefixes}, out);
      store_big_u16(out.data() + start - 2, static_cast<std::uint16_t>(out.size() - start));
    }
    if (out.size() >= bytes_in_a_record) state("sent prefixes", std::exchange(out, {}));
  }
  state("sent prefixes", out);
}

class HoldingsLoader {
 public:
  explicit HoldingsLoader(Loading& loading) : loading_{loading} {}

  void load() {
    read_audiences();
    std::vector<Bytes> records;
    loading_.state("sent prefixes", records);
    for (Buffer room; const Bytes record : records) read_prefixes(padded(record, room));
    add_unlisted_prefixes();
    for (const Share& share : shares_) isolate(share);
    for (const auto& outbox : rib_.exporter().outboxes()) set_holdings(*outbox);
    for (const Share& share : shares_) set_deadlines(share);
  }

 private:
  // The masks are by bank.
  struct Share {
    std::vector<SlotMask> holders;
    std::vector<SlotMask> owed;
    Audience audience;
    std::vector<PrefixGroup> ids;
  };

  void read_audiences() {
    std::vector<Audience> audiences;
    loading_.state("audience", audiences);
    for (const Audience& one : audiences)
      shares_.push_back({loading_.slots_of(one.holding), loading_.slots_of(one.owed), one});
  }

  void read_prefixes(Bytes record) {
    for (Reader reader{record}; !reader.empty();) {
      const std::uint32_t number = reader.u32();
      const std::optional<Family> family = family_of(reader.u16(), unicast_safi);
      Nlri nlri{family.value_or(Family::ipv4), reader.take(reader.u16())};
      if (!reader.ok() || !family || number >= shares_.size() || !is_well_formed(nlri))
        throw Error{"a list of prefixes in the state is faulty"};
      while (!nlri.bytes.empty()) shares_[number].ids.push_back(take_some(nlri));
    }
  }

  // Most have the ids that follow the last one's.
  PrefixGroup take_some(Nlri& nlri) {
    PrefixMask run = table_.prefixes.take_run(next_, nlri);
    if (run == 0) {
      next_ = rib_.reserve_id(decode_prefix(nlri.family, nlri.bytes.data()));
      run = table_.prefixes.take_run(next_, nlri);
      if (run == 0) throw Error{"it has no room for the prefixes"};
    }
    return {page_of(std::exchange(next_, next_ + count_bits(run))), run};
  }

  void add_unlisted_prefixes() {
    std::vector<PrefixMask> listed(table_.page_count());
    for (const Share& share : shares_) {
      for (const PrefixGroup ids : share.ids) listed[ids.page] |= ids.prefixes;
    }
    Share& others = shares_.emplace_back(Share{loading_.slots_of({}), loading_.slots_of({})});
    for (PageId page = 0; page < table_.page_count(); ++page) {
      if (const PrefixMask rest = table_.prefixes.used(page) & ~listed[page]; rest != 0)
        others.ids.push_back({page, rest});
    }
  }

  // News is owed for whole rows, and a prefix that nobody offers any more needs one too.
  void isolate(const Share& share) {
    const auto has_any = [](const std::vector<SlotMask>& masks) {
      return std::ranges::any_of(masks, [](SlotMask mask) { return mask != 0; });
    };
    const bool is_owed = has_any(share.owed);
    if (!is_owed && !has_any(share.holders)) return;
    rib_.isolate(share.ids, [&](RowId row) { return is_owed || row == no_row; });
  }

  void for_each_row_of(const Share& share, const auto& visit) const {
    for (const PrefixGroup group : share.ids) {
      table_.rows.for_each_row(group, [&](PrefixGroup ids, RowId row) {
        if (row != no_row) visit(ids, row);
      });
    }
  }

  void set_holdings(Outbox& outbox) const {
    const Recipients& bank = outbox.recipients();
    Holdings& holdings = outbox.holdings();
    for (const Share& share : shares_) {
      const SlotMask owed = share.owed[bank.bank()];
      for_each_row_of(share, [&](PrefixGroup /*ids*/, RowId row) {
        // One whose filter refuses a route counts as a holder of its row.
        const SlotMask reached = outbox.audience(table_.rows[row].installed) & ~bank.clients();
        holdings.edit(row).holders |= share.holders[bank.bank()] | (reached & ~owed);
        holdings.edit(row).owed |= owed;
      });
    }
    for (const Share& share : shares_) {
      const SlotMask holders = share.holders[bank.bank()];
      std::ptrdiff_t count = 0;
      for_each_row_of(share, [&](PrefixGroup ids, RowId row) {
        count += count_bits(ids.prefixes);
        for (const unsigned position : SetBits{holdings[row].holders & ~holders})
          holdings.refuse(position, ids);
      });
      holdings.add_to_counts(holders, count);
    }
  }

  [[nodiscard]] Deadline deadline_in(RowId row, const auto& saved) const {
    if (!saved.working_source) return {saved.deadline};
    return {saved.deadline, table_.offer_of(loading_.slot_of(*saved.working_source), row)};
  }

  [[nodiscard]] std::vector<Cohort> cohorts_in(RowId row, const Audience& saved) const {
    std::vector<Cohort> cohorts;
    for (const SavedCohort& cohort : saved.cohorts) {
      for (Bank bank = 0; const SlotMask members : loading_.slots_of(cohort.members)) {
        if (members != 0) cohorts.push_back({members, deadline_in(row, cohort), bank});
        ++bank;
      }
    }
    return cohorts;
  }

  // Any that the loading itself has begun are void.
  void set_deadlines(const Share& share) const {
    const Audience& saved = share.audience;
    for_each_row_of(share, [&](PrefixGroup /*ids*/, RowId row) {
      rib_.exporter().waits().take_over(row, deadline_in(row, saved), cohorts_in(row, saved));
      if (saved.clients_deadline == 0) return;
      for (const auto& outbox : rib_.exporter().outboxes()) {
        if (ClientOutbox* clients = outbox->clients())
          clients->take_over_deadline(row, saved.clients_deadline);
      }
    });
  }

  Loading& loading_;
  Rib& rib_ = loading_.router.rib();
  const Table& table_ = rib_.table();
  std::vector<Share> shares_;
  PrefixId next_ = 0;
};

}  // namespace

void save_sent_routes(Router& router, Saver& state) {
  save_prefixes(router.rib(), state);
  state("last resorts?", router.output().last_resort_withdrawals());
  const std::vector<std::uint64_t> digests = export_digests(router.rib(), Counted::held_routes);
  for (const auto& outbox : router.output().outboxes()) {
    for (const unsigned position : SetBits{outbox->recipients().all() & ~outbox->aside()}) {
      const Slot slot = slot_at(outbox->recipients().bank(), position);
      state("recipient", SavedRecipient{slot, digests[slot], outbox->owes_end_of_rib(position)});
    }
  }
}

std::vector<std::string> load_sent_routes(Loading& loading) {
  Exporter& exporter = loading.router.rib().exporter();
  std::vector<SavedRecipient> recipients;
  loading.state("recipient", recipients);
  for (const SavedRecipient& recipient : recipients) {
    const Slot slot = loading.slot_of(recipient.neighbor);
    exporter.outboxes()[bank_of(slot)]->take_over(position_of(slot), recipient.is_owed_end_of_rib);
  }
  HoldingsLoader{loading}.load();
  std::uint64_t last_resorts = 0;
  loading.state("last resorts?", last_resorts);
  exporter.add_last_resorts(last_resorts);
  const std::vector<std::uint64_t> due = export_digests(loading.router.rib(), Counted::due_routes);
  std::vector<std::string> names;
  std::vector<SlotMask> differing(exporter.outboxes().size());
  for (const SavedRecipient& recipient : recipients) {
    const Slot slot = loading.slot_of(recipient.neighbor);
    if (due[slot] == recipient.digest) continue;
    differing[bank_of(slot)] |= mask_of(slot);
    names.push_back(loading.router.neighbor_at(slot)->config().name);
  }
  exporter.schedule_taken_over(differing);
  return names;
}

}  // namespace kestrel::handover
