#include "shell/control/commands/dumps.hpp"

#include "shell/control/commands/table_walk.hpp"
#include "shell/io/unix_time.hpp"
#include "shell/monitor/mrt_writer.hpp"

namespace kestrel::control {
namespace {

std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

Answer dump_mrt(const Router& router, Request& request) {
  auto content = monitor::MrtContent::accepted;
  if (request.take_flag("--best")) {
    content = monitor::MrtContent::best;
  } else if (request.take_flag("--received")) {
    content = monitor::MrtContent::received;
  }
  request.expect_end();
  monitor::MrtWriter writer(router, content, unix_time(router.time()) / Seconds{1});
  Buffer peers;
  writer.write_peer_table(peers);
  auto visit = [writer = std::move(writer), records = Buffer{}](PageId id,
                                                                std::string& out) mutable {
    records.clear();
    writer.write_page(id, records);
    out += as_text(records.bytes());
  };
  return walk_table(router.rib(), std::string{as_text(peers.bytes())}, std::move(visit));
}

Answer dump_table(const Router& router, Request& request) {
  request.expect_end();
  const Table& table = router.rib().table;
  auto visit = [&table, records = Buffer{}](PageId id, std::string& out) mutable {
    using boost::endian::store_little_u32;
    const RoutePage& page = table.page(id);
    const std::uint32_t version = table.prefixes.family(id) == Family::ipv4 ? 4 : 6;
    for (RowIndex row = 0; row < page.row_count(); ++row) {
      table.offers.prefetch(page.installed(row));
    }
    records.clear();
    for (RowIndex row = 0; row < page.row_count(); ++row) {
      if (page.installed(row) == OfferId::none) continue;
      const Offer offer = table.offers[page.installed(row)];
      const auto path = offer.attributes().path();
      store_little_u32(records.extend(4), version | path.size() << 16);
      store_little_u32(records.extend(4), std::to_underlying(table.sources[offer.source()].id));
      const std::size_t size_at = records.size();
      records.u32(0);
      for (const std::uint32_t asn : path) store_little_u32(records.extend(4), asn);
      const std::size_t prefixes_at = records.size();
      table.prefixes.append_nlri({id, page.members(row)}, records);
      store_little_u32(records.data() + size_at, records.size() - prefixes_at);
    }
    out += as_text(records.bytes());
  };
  return walk_table(router.rib(), {}, std::move(visit));
}

}  // namespace kestrel::control
