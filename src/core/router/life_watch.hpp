#pragma once

#include <optional>

#include "core/session/host.hpp"

namespace kestrel {

// Says when a neighbor's routes must go although its bytes have kept the hold timer running.
//
// The kernel of a daemon that has stopped still sends all that it was given, which can take a slow
// link many seconds. So after a cut, or once BFD falls silent, only what no backlog explains is a
// sign of life: a BFD packet, or bytes that come after the neighbor's queue has run empty. A live
// neighbor that is sending its table can look the same, so the session is left to the hold timer.
class LifeWatch {
 public:
  struct Terms {
    Duration hold_time{};
    Duration keepalive_interval{};  // the neighbor's, while it hears no BFD
  };

  // The link has left our bytes unanswered since `began`.
  void note_outage(Instant began, const ConnectionHealth& health, Terms terms, Instant now);
  // For each keepalive, where BFD is too slow to tell of an outage.
  void note_keepalive(const ConnectionHealth& health, Terms terms, Instant now);
  // When the neighbor's last BFD packet came, if they have stopped. Otherwise `never`.
  void set_bfd_silence(Instant since, const ConnectionHealth& health, Terms terms, Instant now);
  void note_alive(Instant now);
  // It was alive then, which says nothing of the time since.
  void note_was_alive(Instant when, Terms terms);
  void look(const ConnectionHealth& health, Terms terms, Instant now);

  // When look() is due.
  [[nodiscard]] Instant deadline() const { return due_; }
  // It changes only in look().
  [[nodiscard]] bool is_lifeless() const { return is_lifeless_; }

  void carry(auto& archive) {
    archive("doubt", doubt_);
    archive("keepalive sent at", keepalive_.sent_at);
    archive("delivered before keepalive", keepalive_.delivered);
    archive("keepalive follows outage", keepalive_.follows_outage);
    archive("BFD silent since", bfd_silent_since_);
    archive("due", due_);
  }

 private:
  struct Doubt {
    Instant verdict_at;
    Instant first_arrival;  // `never` while the neighbor's TCP has yet to resend
    Instant last_arrival;
    Instant looked_at;
    Instant answered_at;          // when its TCP last took bytes of ours, or owed us nothing
    Instant short_since = never;  // since when all new bytes have come in short segments
    std::uint64_t bytes_at_start = 0;
    std::uint64_t bytes = 0;
    std::uint32_t segments = 0;
    std::uint32_t delivered = 0;
    bool was_cut = false;
    bool has_bfd_stopped = false;

    void carry(auto& archive) {
      archive("verdict at", verdict_at);
      archive("first arrival", first_arrival);
      archive("last arrival", last_arrival);
      archive("looked at", looked_at);
      archive("answered at", answered_at);
      archive("bytes at start", bytes_at_start);
      archive("bytes", bytes);
      archive("segments", segments);
      archive("delivered", delivered);
      bool were_segments_short = short_since != never;
      archive("short segments", were_segments_short);
      archive("short since?", short_since);
      if (were_segments_short && short_since == never) short_since = last_arrival;
      archive("cut", was_cut);
      archive("BFD has stopped", has_bfd_stopped);
    }
  };

  struct Keepalive {
    Instant sent_at = never;  // unless it was acknowledged at once
    std::uint32_t delivered = 0;
    bool follows_outage = false;
  };

  Doubt& doubt(Instant since, const ConnectionHealth& health, Terms terms, Instant now);
  [[nodiscard]] bool sees_sign_of_life(const ConnectionHealth& health, Terms terms, Instant now);
  [[nodiscard]] bool is_likely_frozen() const;
  [[nodiscard]] bool is_overdue(const ConnectionHealth& health, Terms terms, Instant now) const;

  std::optional<Doubt> doubt_;
  Keepalive keepalive_;
  Instant bfd_silent_since_ = never;
  Instant due_ = never;
  bool is_lifeless_ = false;
};

}  // namespace kestrel
