#include "neighbors/rpki_cache.hpp"

#include "host/link.hpp"
#include "neighbors/speaker.hpp"

namespace kestrel::bench {
namespace {

enum class Pdu : std::uint8_t { reset_query = 2, response = 3, ipv4_prefix = 4, end_of_data = 7 };

void put_header(Stream& out, std::uint8_t version, Pdu type, std::uint32_t size) {
  out.insert(out.end(), {version, static_cast<std::uint8_t>(type), 0, 0});
  put32(out, size);
}

Stream answer(std::uint8_t version, std::span<const Roa> records) {
  Stream out;
  put_header(out, version, Pdu::response, 8);
  for (const Roa& roa : records) {
    const auto length = static_cast<std::uint8_t>(length_of(roa.key));
    put_header(out, version, Pdu::ipv4_prefix, 20);
    out.insert(out.end(), {1, length, length, 0});
    put32(out, load_big_u32(address_of(roa.key).data()));
    put32(out, roa.asn);
  }
  put_header(out, version, Pdu::end_of_data, version == 0 ? 12 : 24);
  put32(out, 1);
  if (version > 0) {
    for (const std::uint32_t timer : {3600, 600, 7200}) put32(out, timer);
  }
  return out;
}

}  // namespace

RpkiCache::RpkiCache(std::vector<Roa> records)
    : records_{std::move(records)},
      listener_{listen_on(cache_host, rtr_port)},
      thread_{[this](const std::stop_token& stop) {
        const std::stop_callback wake{stop, [this] { shutdown(listener_.get(), SHUT_RDWR); }};
        while (!stop.stop_requested()) {
          const FileDescriptor connection{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
          serve(connection.get(), stop);
        }
      }} {}

void RpkiCache::serve(int connection, const std::stop_token& stop) {
  const std::stop_callback wake{stop, [connection] { shutdown(connection, SHUT_RDWR); }};
  // A router waits for the answer to each query, so one read is one query.
  std::array<std::uint8_t, 1024> query{};
  while (recv(connection, query.data(), query.size(), 0) >= 8) {
    const bool everything = Pdu{query[1]} == Pdu::reset_query;
    const std::uint8_t version = std::min<std::uint8_t>(query[0], 1);
    if (!send_all(connection,
                  answer(version, std::span{records_}.first(everything ? records_.size() : 0)))) {
      return;
    }
    if (everything) delivered_ = true;
  }
}

}  // namespace kestrel::bench
