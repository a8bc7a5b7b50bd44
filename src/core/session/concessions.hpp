#pragma once

#include <optional>
#include <string_view>

#include "core/wire/open.hpp"

namespace kestrel {

// What our OPEN leaves out for a neighbor that does not ignore unknown capabilities, as RFC 5492 §3
// says it must. What the neighbor offers itself is left out only if it has answered an OPEN without
// that, and then refused one with it. The address families, route refresh and four-byte AS numbers
// are never left out.
//
// A neighbor that restarts also hangs up, so hang-ups only make us guess. Two Kestrels must not
// both guess on one connection, or neither would see the mistake. So the called end guesses only
// after six calls in a row with the same OPEN or none, while a caller's guess changes with each
// hang-up. And it goes on with a guess only for an OPEN that it had seen before it guessed.
class Concessions {
 public:
  [[nodiscard]] Open applied_to(const Open& ours) const;

  // The OPEN for a new connection.
  Open begin_call(const Open& ours, bool is_our_call);
  // It has closed that one after our OPEN, with no NOTIFICATION.
  void note_hang_up(bool is_our_call) { ++guess_for(is_our_call).hang_ups; }
  [[nodiscard]] bool has_hung_up_on_our_calls() const { return as_caller_.hang_ups > 0; }
  // After note_open(). Returns whether the call has left out something that the neighbor has, or
  // may have.
  bool take_back_wrong_guess(bool is_our_call);
  // The same for what a refusal has taken from `whole`. Catalogs can wait for the next session.
  bool take_back_concession(const Open& whole, const Open& sent);
  void note_established(bool is_our_call);

  void note_open(const Open& theirs);
  // `theirs` is empty if it sent none. Says what will change, if anything.
  std::optional<std::string_view> note_refusal(const Open& ours, const Open& theirs,
                                               const Notification& refusal);

  [[nodiscard]] bool was_refused() const {
    return conceded_ != Offer::everything || as_caller_.hang_ups > 0 || as_called_.hang_ups > 0;
  }

 private:
  enum class Offer : std::uint8_t {
    everything,
    standard,       // no private capability
    basic,          // nor the newer ones that it lacks
    without_n_bit,  // nor RFC 8538's flag, which was reserved in RFC 4724
    bare,           // nor the newer ones that it has
  };
  struct Guess {
    std::uint64_t hang_ups = 0;  // it stays at a guess that has worked
    // These are of the latest call.
    Offer offer = Offer::everything;
    Open whole;
    Open sent;
    Open theirs;  // as far as it was known
  };

  [[nodiscard]] Open reduced(Open ours, Offer offer) const;
  Guess& guess_for(bool is_our_call) { return is_our_call ? as_caller_ : as_called_; }

  Offer conceded_ = Offer::everything;
  Open theirs_;
  bool has_taken_back_ = false;  // a concession, since the last session
  Guess as_caller_;
  Guess as_called_;
};

}  // namespace kestrel
