#include "core/session/concessions.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace kestrel {
namespace {

// RFC 5492 §5. Read leniently: a code may come alone, or inside the OPEN's optional parameter.
bool lists_only_basic_capabilities(Bytes list) {
  constexpr std::uint8_t capabilities_parameter = 2;  // route refresh has that code, and no value
  constexpr std::array<std::uint8_t, 3> basic_codes{1, 2, 65};
  for (Reader reader{list}; !reader.empty();) {
    const std::uint8_t code = reader.u8();
    if (std::ranges::count(basic_codes, code) == 0) return false;
    const std::uint8_t length = reader.u8();
    if (code != capabilities_parameter) reader.take(length);
  }
  return !list.empty();
}

bool may_concern_a_newer_capability(const Notification& refusal) {
  if (refusal.code == ErrorCode::unsupported_capability)
    return !lists_only_basic_capabilities(refusal.data);
  // A speaker with an experiment of its own under the same code finds our value malformed.
  return refusal.code == ErrorCode::malformed_open ||
         refusal.code == ErrorCode::unsupported_optional_parameter;
}

}  // namespace

Open Concessions::applied_to(const Open& ours) const { return reduced(ours, conceded_); }

Open Concessions::begin_call(const Open& ours, bool is_our_call) {
  using enum Offer;
  constexpr std::array calls{everything, everything, everything, everything,
                             everything, everything, standard,   basic};
  Guess& guess = guess_for(is_our_call);
  guess.offer = calls.at(guess.hang_ups % calls.size());
  guess.whole = ours;
  guess.theirs = theirs_;
  guess.sent = reduced(ours, guess.offer);
  return guess.sent;
}

void Concessions::note_open(const Open& theirs) {
  const Open before = std::exchange(theirs_, theirs);
  if (before == theirs) return;
  // It may have new software. But a first OPEN may be the answer to a guess that has worked.
  if (before != Open{} || as_called_.sent == as_called_.whole) as_called_.hang_ups = 0;
  conceded_ = std::min(conceded_, Offer::basic);
}

bool Concessions::take_back_wrong_guess(bool is_our_call) {
  Guess& guess = guess_for(is_our_call);
  // A first OPEN may be a Kestrel's own guess, which our Cease ends.
  if (reduced(guess.whole, guess.offer) == guess.sent)
    return !is_our_call && guess.sent != guess.whole && guess.theirs == Open{};
  guess.hang_ups = 0;
  return true;
}

bool Concessions::take_back_concession(const Open& whole, const Open& sent) {
  if (conceded_ == Offer::everything || conceded_ == Offer::bare) return false;
  const auto is_missed = [&](auto capability) {
    const auto absent = Open{}.*capability;
    return whole.*capability != absent && theirs_.*capability != absent &&
           sent.*capability == absent;
  };
  const bool is_too_much = is_missed(&Open::role) || is_missed(&Open::restart) ||
                           is_missed(&Open::add_path) || is_missed(&Open::extended_messages) ||
                           is_missed(&Open::extended_next_hop) || is_missed(&Open::reflects);
  has_taken_back_ |= is_too_much;
  return is_too_much;
}

void Concessions::note_established(bool is_our_call) {
  has_taken_back_ = false;
  guess_for(!is_our_call).hang_ups = 0;
  if (Guess& guess = guess_for(is_our_call); guess.sent == guess.whole) guess.hang_ups = 0;
}

std::optional<std::string_view> Concessions::note_refusal(const Open& ours, const Open& theirs,
                                                          const Notification& refusal) {
  using enum Offer;
  // It can say what is wrong, and that may be a guess of ours.
  as_caller_.hang_ups = as_called_.hang_ups = 0;
  // What we left out was not the cause, or is even required.
  if (refusal.refuses_open()) conceded_ = everything;
  const bool had_taken_back = std::exchange(has_taken_back_, false);
  if (!may_concern_a_newer_capability(refusal)) return std::nullopt;
  // It sends its OPEN only if it accepts ours, so it did accept the one that we took back.
  const bool minds_its_own_capability = had_taken_back && theirs == Open{};
  if (!minds_its_own_capability) theirs_ = theirs;
  constexpr std::array steps{std::pair{standard, "leaving out our private capability (239)"},
                             std::pair{basic, "leaving out the newer capabilities that it lacks"},
                             std::pair{without_n_bit, "leaving out the N bit of graceful restart"},
                             std::pair{bare, "leaving out all newer capabilities"}};
  for (const auto& [offer, change] : steps) {
    if (reduced(ours, offer) == ours || (offer == bare && !minds_its_own_capability)) continue;
    conceded_ = offer;
    has_taken_back_ = minds_its_own_capability;
    return change;
  }
  return std::nullopt;
}

Open Concessions::reduced(Open ours, Offer offer) const {
  if (offer == Offer::everything || theirs_.is_from_kestrel()) return ours;
  ours.catalogs = false;
  ours.features = {};
  const Open shared = offer == Offer::bare ? Open{} : theirs_;
  if (!shared.reflects.has_value()) ours.reflects.reset();
  if (offer == Offer::standard) return ours;
  if (!shared.role) ours.role.reset();
  if (!shared.restart) ours.restart.reset();
  if (shared.add_path == PerFamily<AddPath>{}) ours.add_path = {};
  ours.extended_messages &= shared.extended_messages;
  ours.extended_next_hop &= shared.extended_next_hop;
  if (offer == Offer::without_n_bit && ours.restart) ours.restart->covers_notifications = false;
  return ours;
}

}  // namespace kestrel
