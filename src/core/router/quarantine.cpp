#include "core/router/quarantine.hpp"

#include <utility>

namespace kestrel {
namespace {

// Not every router sends an End-of-RIB, so a table that has all but stopped growing stands for one.
constexpr Duration between_looks = Seconds{2};
constexpr std::size_t prefixes_for_one_of_churn = 64;
constexpr unsigned most_looks = 15;  // half of what promise 3 allows

}  // namespace

void Quarantine::begin_session(Instant now) {
  next_look_ = now + between_looks;
  received_ = looks_ = 0;
}

bool Quarantine::has_whole_table(std::size_t received, bool has_sent_end_of_rib, Instant now) {
  if (has_sent_end_of_rib) return true;
  if (now < next_look_) return false;
  next_look_ = now + between_looks;
  const std::size_t before = std::exchange(received_, received);
  if (received == 0) return false;
  return received <= before + before / prefixes_for_one_of_churn || ++looks_ == most_looks;
}

}  // namespace kestrel
