#include "core/forecast/path_growth.hpp"

#include "core/forecast/forecast.hpp"

namespace kestrel {
namespace {

// Routing waits meanwhile, and each page is tried for every neighbor.
constexpr std::size_t pages_for_all_neighbors = 512;

}  // namespace

std::size_t path_growth(const Router& router, const Config& candidate,
                        std::shared_ptr<const RoaTable> roas) {
  Forecast forecast{
      router, {std::shared_ptr<void>{}, &candidate}, [](auto... /*move*/) {}, std::move(roas)};
  forecast.follow_sessions();
  const Selection selection = router.selection();
  const std::size_t one_in =
      1 + (selection.page_count() * router.neighbors().size() / pages_for_all_neighbors);
  std::size_t pages = 0;
  for (std::size_t at = std::min<std::size_t>(one_in, selection.page_count()) / 2;
       at < selection.page_count(); at += one_in, ++pages) {
    const PrefixGroup ids = selection.known_prefixes(static_cast<PageId>(at));
    std::array<Prefix, page_size> prefixes;
    for (const unsigned place : SetBits{ids.prefixes})
      prefixes[place] = selection.prefixes().prefix(prefix_id(ids.page, place));
    selection.for_each_uniform(ids, [&](const UniformChoice& choice) {
      forecast.add({prefixes, choice.group().prefixes, choice});
    });
  }
  std::size_t gained = 0;
  std::size_t lost = 0;
  for (const SessionFate& fate : forecast.fates()) {
    if (fate.neighbor == nullptr || router.path_sender(fate.neighbor->slot()) == nullptr) continue;
    gained += forecast.tally(fate).advertised.gained;
    lost += forecast.tally(fate).advertised.lost;
  }
  return gained <= lost || pages == 0 ? 0 : (gained - lost) * selection.page_count() / pages;
}

}  // namespace kestrel
