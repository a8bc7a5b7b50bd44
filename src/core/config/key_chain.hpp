#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace kestrel {

// A master key of TCP-AO (RFC 5925 §3.1).
struct TcpKey {
  enum class Algorithm : std::uint8_t { hmac_sha256, hmac_sha1, aes_128_cmac, hmac_sha256_128 };

  std::uint8_t send_id = 0;
  std::uint8_t receive_id = 0;
  Algorithm algorithm = Algorithm::hmac_sha256;
  std::string secret;  // never shown or logged

  // A connection cannot hold both.
  [[nodiscard]] bool shares_an_id_with(const TcpKey& other) const {
    return send_id == other.send_id || receive_id == other.receive_id;
  }
  bool operator==(const TcpKey&) const = default;
};

// The preferred key is the first.
using KeyChain = std::vector<TcpKey>;

inline constexpr std::size_t most_keys_in_a_chain = 16;

inline bool has_room_for(const KeyChain& chain, const TcpKey& key) {
  return std::ranges::none_of(chain,
                              [&](const TcpKey& held) { return held.shares_an_id_with(key); });
}

// Whether a connection can get from one chain to the other, though it may never be without a key.
inline bool can_roll_over(const KeyChain& from, const KeyChain& to) {
  return !from.empty() && std::ranges::any_of(to, [&](const TcpKey& key) {
    return std::ranges::count(from, key) > 0 || has_room_for(from, key);
  });
}

}  // namespace kestrel
