// How one bank's recipients wait for a wave (core/order).

#include "core/output/outbox.hpp"
#include "core/output/rounds.hpp"

namespace kestrel {

// Withdrawals wait too, or each would set its recipient trying backups that are about to go. But a
// deadline passes every gate.
void Outbox::stop_at_gates(RowId row, Ruling& ruling) {
  SlotMask due = ruling.announce | (ruling.verdict == Waits::Verdict::go ? ruling.withdraw : 0);
  if (due == 0) return;
  if (waits_.is_pressing(row)) due &= ~holdings_[row].holders;
  const SlotMask inside = due & recipients_.internal();
  const SlotMask downward = due & (recipients_.customers() | recipients_.collectors());
  const SlotMask stopped = gates_.stop(row, {inside, due & ~inside & ~downward, downward});
  if (stopped == 0) return;
  waits_.note_waiting(row);
  if ((stopped & ruling.announce) != 0 && is_named(table_.rows[row].installed)) unnamed_.add(row);
  for (SlotMask* those : {&ruling.announce, &ruling.withdraw, &ruling.done}) *those &= ~stopped;
}

// Names pass the gates, so that the catalogs have been fetched when those open. Whoever has no room
// now is named them along with the routes.
void Outbox::name_stopped_routes(SlotMask ready) {
  if (unnamed_.empty()) return;
  std::exchange(unnamed_, {}).for_each_word([&](std::size_t word, std::uint64_t rows) {
    ready = with_less_than(round_size(table_), ready);
    for (const unsigned at : SetBits{rows}) {
      const auto row = static_cast<RowId>(word * 64 + at);
      const OfferId route = table_.rows[row].installed;
      const SlotMask due = is_named(route) ? ready & holdings_[row].owed & audience(route) : 0;
      if (due == 0 || waits_.verdict_on(row) != Waits::Verdict::go) continue;
      PrefixGroup room;
      writer_.name_catalogs(route, table_.rows.members(row, room), due,
                            [](PrefixGroup /*ids*/, CatalogId /*catalog*/, SlotMask /*those*/) {});
    }
  });
}

// Those who have yet to be sent some routes that no gate stops.
SlotMask Outbox::behind() const {
  return with_urgent_news() | additions_.pending() | newcomers_ | resent() |
         writer_.names().fetching();
}

}  // namespace kestrel
