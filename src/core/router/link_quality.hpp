#pragma once

#include <string>

#include "core/base/link_faults.hpp"

namespace kestrel {

// For JSON and metrics.
const char* code_of(LinkFault fault);

// Remembers how badly a link has worked, across its sessions (docs/links.md#poor-links).
//
// A fault counts for a penalty's length after it was last found. The penalty doubles when a fault
// returns soon after it has ended, but always ends in time for promise 3.
class LinkQuality {
 public:
  // The link has stopped working, by TCP's proof or by its carrier.
  void note_outage(Instant now);
  void note_reading(const LinkReading& reading, Instant now);
  // The one fault that has no penalty, and counts only while it lasts.
  void set_silent(bool is_silent, Instant now);
  // Brings faults() up to date, and returns whether they have changed.
  bool review(Instant now);

  [[nodiscard]] Instant deadline() const { return due_; }
  [[nodiscard]] LinkFaults faults() const { return faults_; }
  [[nodiscard]] std::optional<float> loss() const { return loss_; }
  // The faults in words.
  [[nodiscard]] std::string reason() const;

  void carry(auto& archive) {
    archive("outages", outages_);
    archive("flapping until", until_of(LinkFault::flapping));
    archive("lossy until", until_of(LinkFault::lossy));
    archive("large packets lost until", until_of(LinkFault::large_packets_lost));
    archive("penalty", penalty_);
    archive("penalty ends", penalty_ends_);
    archive("faults", faults_.bits);
    archive("due", due_);
  }

 private:
  void note(LinkFault fault, Instant now);
  Instant& until_of(LinkFault fault) { return until_.at(std::to_underlying(fault)); }

  Outages outages_;
  std::array<Instant, all_link_faults.size()> until_{};
  Duration penalty_{};
  Instant penalty_ends_;
  LinkFaults faults_;
  Instant due_ = never;
  std::optional<float> loss_;
};

}  // namespace kestrel
