#include "shell/control/commands/dumps.hpp"

#include "shell/control/commands/table_walk.hpp"
#include "shell/io/unix_time.hpp"
#include "shell/monitor/mrt_writer.hpp"

namespace kestrel::control {
namespace {

std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void write_record(const PrefixIndex& prefixes, PrefixGroup group, Route route, Buffer& out) {
  using boost::endian::store_little_u32;
  constexpr std::size_t header_size = 12;
  const std::uint32_t version = prefixes.family(group.page) == Family::ipv4 ? 4 : 6;
  const auto path = route.path();
  const std::size_t start = out.size();
  std::uint8_t* at = out.extend(header_size + path.size() * sizeof(path[0]));
  store_little_u32(at, version | path.size() << 16);
  store_little_u32(at + 4, std::to_underlying(route.source().id));
  for (std::size_t i = 0; i < path.size(); ++i) store_little_u32(at + header_size + 4 * i, path[i]);
  const std::size_t prefixes_at = out.size();
  prefixes.append_nlri(group, out);
  store_little_u32(out.data() + start + 8, out.size() - prefixes_at);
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
  return walk_table(router, std::string{as_text(peers.bytes())}, std::move(visit));
}

Answer dump_table(const Router& router, Request& request) {
  request.expect_end();
  auto visit = [selection = router.selection(), records = Buffer{}](PageId id,
                                                                    std::string& out) mutable {
    records.clear();
    selection.for_each_choice(selection.known_prefixes(id), [&](const Choice& choice) {
      if (const auto route = choice.installed()) {
        write_record(selection.prefixes(), choice.group(), *route, records);
      }
    });
    out += as_text(records.bytes());
  };
  return walk_table(router, {}, std::move(visit));
}

}  // namespace kestrel::control
