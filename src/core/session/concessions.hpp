#pragma once

#include <optional>
#include <string_view>

#include "core/wire/open.hpp"

namespace kestrel {

// What our OPEN leaves out for a neighbor that does not ignore unknown capabilities, as RFC 5492 §3
// says it must. What the neighbor offers itself is never left out, and nor are the address
// families, route refresh and four-byte AS numbers. Only a NOTIFICATION counts as a refusal, since
// a neighbor that restarts also hangs up.
class Concessions {
 public:
  [[nodiscard]] Open applied_to(const Open& ours) const;

  void note_open(const Open& theirs) { theirs_ = theirs; }
  // `theirs` is empty if it sent none. Says what will change, if anything.
  std::optional<std::string_view> note_refusal(const Open& ours, const Open& theirs,
                                               const Notification& refusal);

  [[nodiscard]] bool was_refused() const { return conceded_ != Offer::everything; }

 private:
  enum class Offer : std::uint8_t { everything, standard, basic };

  [[nodiscard]] Open reduced(Open ours, Offer offer) const;

  Offer conceded_ = Offer::everything;
  Open theirs_;
};

}  // namespace kestrel
