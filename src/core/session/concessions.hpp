#pragma once

#include <optional>
#include <string_view>

#include "core/wire/open.hpp"

namespace kestrel {

// What our OPEN leaves out for a neighbor that does not ignore unknown capabilities, as RFC 5492 §3
// says it must. What the neighbor offers itself is never left out, and nor are the address
// families, route refresh and four-byte AS numbers.
class Concessions {
 public:
  // `may_guess` also applies what hang-ups suggest.
  [[nodiscard]] Open applied_to(const Open& ours, bool may_guess) const;

  void note_open(const Open& theirs) { theirs_ = theirs; }
  // For these two, `theirs` is empty if it sent none. This one says what will change, if anything.
  std::optional<std::string_view> note_refusal(const Open& ours, const Open& theirs,
                                               const Notification& refusal);
  // It has closed the connection after our OPEN, without a NOTIFICATION.
  void note_hang_up(const Open& theirs);
  void forget_hang_ups() { hang_ups_ = 0; }

  [[nodiscard]] bool was_refused() const { return conceded_ != Offer::everything; }
  // Most hang-ups have other causes. To tell, the session then lets the neighbor speak first.
  [[nodiscard]] bool has_a_guess() const { return guess() != Offer::everything; }

 private:
  enum class Offer : std::uint8_t { everything, standard, basic };

  [[nodiscard]] Offer guess() const;
  [[nodiscard]] Open reduced(Open ours, Offer offer) const;

  Offer conceded_ = Offer::everything;
  unsigned hang_ups_ = 0;  // in a row
  Open theirs_;
};

}  // namespace kestrel
