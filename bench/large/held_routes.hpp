#pragma once

#include <chrono>

#include "model.hpp"

namespace kestrel::bench::large {

using Clock = std::chrono::steady_clock;

// Of a route's path and communities. An odd one is that of a route of the first feed.
using Digest = std::uint32_t;
inline Digest digest_of(std::uint64_t hash, bool is_of_first_feed) {
  return hash << 1 | (is_of_first_feed ? 1 : 0);
}

inline constexpr std::uint32_t most_paths = 24;

// What one receiver holds, beside what it should. For each prefix it sums up its routes' digests.
class HeldRoutes {
 public:
  HeldRoutes(const Model& model, const Setup& setup, std::uint32_t session);

  // Throws if the prefix, the path's identifier or the next hop is none that it could be sent.
  void take(Bytes update);
  void expect(std::vector<Digest> digests);
  void clear();

  [[nodiscard]] std::size_t wrong() const { return wrong_; }
  // When the last route of the first feed left, or the end of time if it has not.
  [[nodiscard]] Clock::time_point rid_of_first_feed() const {
    return of_first_feed_ != 0 ? Clock::time_point::max() : last_loss_;
  }

 private:
  void enter(Reader nlri, Digest digest);

  const Model& model_;
  bool is_ipv6_;
  std::uint32_t next_hop_;     // 0 if it is not the router's
  std::vector<Digest> paths_;  // with ADD-PATH: `most_paths` for each prefix
  std::vector<Digest> held_;
  std::vector<Digest> expected_;
  std::ptrdiff_t wrong_ = 0;
  std::ptrdiff_t of_first_feed_ = 0;
  Clock::time_point last_loss_;
};

}  // namespace kestrel::bench::large
