#include "shell/kestreld/overload.hpp"

#include <utility>

#include "core/order/order.hpp"
#include "shell/io/crowding.hpp"

namespace kestrel {

bool Overload::count_kestrels() {
  constexpr int many_on_a_core = 30;
  return has_more_namesakes_on_a_core_than(many_on_a_core, Census::rough);
}

void Overload::sample(Duration waited, Instant now) {
  constexpr Duration long_wait = Milliseconds{150};
  if (waited - std::exchange(waited_, waited) < long_wait) return;
  if (now >= next_count_) {
    was_among_many_ = is_among_many_();
    // Those that start with us may not be there yet. Once they are, all would count each other just
    // as a repair begins.
    next_count_ = now + (was_among_many_ ? Seconds{600} : Seconds{1});
  }
  // Behind a closed gate a daemon has little to do, and so seldom waits for a core.
  if (was_among_many_) until_ = now + Order::Sizes{}.under_overload().longest_wait;
}

}  // namespace kestrel
