#pragma once

#include <optional>

#include "core/base/address.hpp"
#include "core/config/key_chain.hpp"

// Linux's socket options for TCP-AO (Documentation/networking/tcp_ao.rst). Failures throw
// std::system_error.

namespace kestrel::tcp_ao {

inline constexpr const char* unsupported =
    "this kernel lacks TCP-AO, which needs Linux 6.7 with CONFIG_TCP_AO";

bool is_supported();
// For all of these neighbors. Unlike with TCP MD5, a narrower prefix does not hide a wider one.
void add_key(int socket, const Prefix& neighbors, const TcpKey& key);
// Before connecting. Afterwards the neighbor chooses.
void sign_with(int socket, const TcpKey& key);
// Asks the neighbor to sign with this key, which it ignores until it has it. It fails on a
// connection whose handshake was not signed.
void ask_for(int socket, const TcpKey& key);
// A key that is not there is no failure.
void remove_from_listener(int socket, const Prefix& neighbors, const TcpKey& key);
// `heir` takes over its uses. This sleeps until every processor has let go of the key (RCU).
void remove_from_connection(int socket, const TcpKey& key, const TcpKey& heir);
// The send_id of the key that signs our segments.
std::optional<std::uint8_t> key_in_use(int socket);

}  // namespace kestrel::tcp_ao
