#pragma once

#include "core/base/time.hpp"

namespace kestrel::bfd {

// Whether the routing thread has been kept from the processor for longer than a repair lasts. It
// could then not act on fast BFD, which only takes more of its time (journal/crowded-hosts.md).
class Starvation {
 public:
  explicit Starvation(Instant now) : sampled_at_{now}, fed_at_{now} {}

  // `waited` is all the time that the thread has so far waited for a processor.
  void sample(Duration waited, Instant now) {
    const double share = std::chrono::duration<double>{waited - waited_} / (now - sampled_at_);
    if (share < (is_starved() ? share_to_end : share_to_begin)) fed_at_ = now;
    waited_ = waited;
    sampled_at_ = now;
  }
  [[nodiscard]] bool is_starved() const { return sampled_at_ - fed_at_ >= longer_than_a_repair; }
  [[nodiscard]] Instant next_sample() const {
    if (fed_at_ != sampled_at_) return sampled_at_ + Milliseconds{500};
    return std::chrono::floor<Seconds>(sampled_at_) + Seconds{2};  // along with the keepalives
  }

 private:
  static constexpr Duration longer_than_a_repair = Seconds{3};
  static constexpr double share_to_begin = 0.75;
  static constexpr double share_to_end = 0.25;

  Instant sampled_at_;
  Instant fed_at_;
  Duration waited_{};
};

}  // namespace kestrel::bfd
