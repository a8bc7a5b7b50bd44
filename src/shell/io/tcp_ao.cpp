#include "shell/io/tcp_ao.hpp"

#include <netinet/in.h>

#include <array>
#include <utility>

#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"

namespace kestrel::tcp_ao {
namespace {

// Debian 12's <linux/tcp.h> is older than these.
constexpr int add_key_option = 38;
constexpr int delete_key_option = 39;
constexpr int info_option = 40;
constexpr int get_keys_option = 41;

struct alignas(8) Addition {
  sockaddr_storage address{};
  std::array<char, 64> algorithm{};
  std::int32_t interface = 0;
  std::uint32_t flags = 0;
  std::uint16_t reserved = 0;
  std::uint8_t prefix_length = 0;
  std::uint8_t send_id = 0;
  std::uint8_t receive_id = 0;
  std::uint8_t mac_size = 0;
  std::uint8_t key_flags = 0;
  std::uint8_t secret_size = 0;
  std::array<char, 80> secret{};
};

struct alignas(8) Deletion {
  sockaddr_storage address{};
  std::int32_t interface = 0;
  std::uint32_t sets_current : 1 = 0;
  std::uint32_t sets_next : 1 = 0;
  std::uint32_t is_asynchronous : 1 = 0;
  std::uint32_t other_flags : 29 = 0;
  std::uint16_t reserved = 0;
  std::uint8_t prefix_length = 0;
  std::uint8_t send_id = 0;
  std::uint8_t receive_id = 0;
  std::uint8_t current = 0;
  std::uint8_t next = 0;
  std::uint8_t key_flags = 0;
};

struct alignas(8) Info {
  std::uint32_t sets_current : 1 = 0;
  std::uint32_t sets_next : 1 = 0;
  std::uint32_t other_flags : 30 = 0;
  std::uint16_t reserved = 0;
  std::uint8_t current = 0;  // a send_id
  std::uint8_t next = 0;     // a receive_id
  std::array<std::uint64_t, 5> counters{};
};

struct alignas(8) Listed {
  sockaddr_storage address{};
  std::array<char, 64 + 80> algorithm_and_secret{};
  std::uint32_t count = 0;
  std::uint16_t is_current : 1 = 0;
  std::uint16_t is_next : 1 = 0;
  std::uint16_t lists_all : 1 = 0;
  std::uint16_t other_flags : 13 = 0;
  std::uint8_t send_id = 0;
  std::uint8_t receive_id = 0;
  std::uint8_t prefix_length = 0;
  std::array<std::uint8_t, 23> rest{};
};

static_assert(sizeof(Addition) == 288 && sizeof(Deletion) == 144 && sizeof(Info) == 48 &&
              sizeof(Listed) == 304);

struct Mac {
  std::string_view name;
  std::uint8_t size;
};
// In the order of TcpKey::Algorithm. RFC 5926 cuts its two to 96 bits. It lacks SHA-256,
// which BIRD cuts to 96 bits too, and others to 128.
constexpr std::array<Mac, 4> macs{
    {{"hmac(sha256)", 12}, {"hmac(sha1)", 12}, {"cmac(aes128)", 12}, {"hmac(sha256)", 16}}};

[[noreturn]] void fail(const char* what) { throw_errno(errno == ENOPROTOOPT ? unsupported : what); }

bool read_info(int socket, Info& info) {
  socklen_t size = sizeof(info);
  return getsockopt(socket, IPPROTO_TCP, info_option, &info, &size) == 0;
}

// An accepted connection has copies of its listener's keys, which may be for a whole range.
Listed find_key(int socket, const TcpKey& key) {
  std::vector<Listed> keys(2 * most_keys_in_a_chain);
  keys.front().count = keys.size();
  keys.front().lists_all = 1;
  socklen_t size = sizeof(Listed);
  if (getsockopt(socket, IPPROTO_TCP, get_keys_option, keys.data(), &size) != 0)
    fail("cannot list the TCP-AO keys");
  const auto found = std::ranges::find(keys, key.send_id, &Listed::send_id);
  return found != keys.end() ? *found : Listed{};
}

}  // namespace

bool is_supported() {
  static const bool is_there = [] {
    Info info;
    return read_info(open_tcp_socket(Family::ipv4).get(), info) || errno != ENOPROTOOPT;
  }();
  return is_there;
}

void add_key(int socket, const Prefix& neighbors, const TcpKey& key) {
  const Mac& mac = macs.at(std::to_underlying(key.algorithm));
  Addition addition{.address = SocketAddress{Endpoint{neighbors.address()}}.storage,
                    .prefix_length = static_cast<std::uint8_t>(neighbors.length()),
                    .send_id = key.send_id,
                    .receive_id = key.receive_id,
                    .mac_size = mac.size};
  mac.name.copy(addition.algorithm.data(), addition.algorithm.size());
  addition.secret_size = key.secret.copy(addition.secret.data(), addition.secret.size());
  if (set_option(socket, IPPROTO_TCP, add_key_option, addition)) return;
  fail(errno == ENOMEM ? "TCP-AO: net.core.optmem_max is too small for so many keys"
                       : "cannot add a TCP-AO key");
}

void sign_with(int socket, const TcpKey& key) {
  if (!set_option(socket, IPPROTO_TCP, info_option,
                  Info{.sets_current = 1, .current = key.send_id}))
    fail("cannot choose a TCP-AO key");
}

void ask_for(int socket, const TcpKey& key) {
  if (!set_option(socket, IPPROTO_TCP, info_option, Info{.sets_next = 1, .next = key.receive_id}))
    fail("the connection lacks the TCP-AO key");
}

void remove_from_listener(int socket, const Prefix& neighbors, const TcpKey& key) {
  set_option(socket, IPPROTO_TCP, delete_key_option,
             Deletion{.address = SocketAddress{Endpoint{neighbors.address()}}.storage,
                      .is_asynchronous = 1,
                      .prefix_length = static_cast<std::uint8_t>(neighbors.length()),
                      .send_id = key.send_id,
                      .receive_id = key.receive_id});
}

// The neighbor may ask for the key at any moment, so the call always names a successor.
void remove_from_connection(int socket, const TcpKey& key, const TcpKey& heir) {
  const Listed listed = find_key(socket, key);
  const std::uint8_t current = key_in_use(socket).value_or(key.send_id);
  const Deletion deletion{.address = listed.address,
                          .sets_current = 1,
                          .sets_next = 1,
                          .prefix_length = listed.prefix_length,
                          .send_id = key.send_id,
                          .receive_id = key.receive_id,
                          .current = current == key.send_id ? heir.send_id : current,
                          .next = heir.receive_id};
  if (!set_option(socket, IPPROTO_TCP, delete_key_option, deletion))
    fail("cannot remove a TCP-AO key");
}

std::optional<std::uint8_t> key_in_use(int socket) {
  Info info;
  return read_info(socket, info) ? std::optional{info.current} : std::nullopt;
}

}  // namespace kestrel::tcp_ao
