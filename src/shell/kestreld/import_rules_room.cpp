#include "shell/kestreld/import_rules_room.hpp"

#include "core/forecast/import_growth.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {
namespace {

// Nothing if even the sample does not fit. Far from the limit, its pass over the table is spared.
std::optional<std::int64_t> growth_that_matters(const Router& router, const Config& config) {
  constexpr std::size_t ample_for_a_route = 1024;
  std::size_t ample = 0;
  for (const auto& neighbor : router.neighbors()) ample += neighbor->received() * ample_for_a_route;
  if (ample == 0 || std::cmp_greater(memory_left(memory_use()) - memory_margin(), ample)) return 0;
  std::optional<std::int64_t> bytes;
  run_if_memory_allows([&] { bytes = import_growth(router, config); });
  return bytes;
}

}  // namespace

bool has_room_for_import_rules(const Router& router, const Config& config) {
  const std::optional<std::int64_t> bytes = growth_that_matters(router, config);
  // A little is always allowed, since this may be the reload that mends a shortage.
  return bytes &&
         (bytes <= memory_margin() / 64 ||
          bytes <= memory_left(memory_use(), spare_heap_bytes()) - memory_margin() * 3 / 4);
}

std::size_t bytes_freed_by_import_rules(const Router& router, const Config& config) {
  return std::max<std::int64_t>(0, -growth_that_matters(router, config).value_or(0));
}

}  // namespace kestrel
