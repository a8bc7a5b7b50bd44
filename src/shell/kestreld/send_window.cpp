#include "shell/kestreld/send_window.hpp"

#include <linux/tcp.h>

#include <algorithm>
#include <utility>

#include "shell/io/tcp.hpp"

namespace kestrel {
namespace {

constexpr Duration longest_backlog = Seconds{1};
// A slow link acknowledges its segments evenly. A longer gap is that of a cut, a queue of other
// traffic, an idle session or our own lateness, and says little of the link's speed.
constexpr Duration longest_even_gap = Milliseconds{600};
constexpr int discount_of_a_longer_gap = 8;
constexpr Duration life_of_a_look = Milliseconds{125};
// TCP may delay the acknowledgement of one, but not of two.
constexpr std::size_t segments_on_trust = 3;
constexpr std::size_t ethernet_segment = 1448;

std::size_t left_of(std::size_t whole, std::size_t used) { return whole - std::min(whole, used); }

}  // namespace

SendWindow::Figures SendWindow::figures_of(int socket) {
  const tcp_info info = info_of(socket);
  return {.acknowledged = info.tcpi_bytes_acked,
          .queued = bytes_queued(socket),
          .neighbors_window = info.tcpi_snd_wnd,
          .segment_size = info.tcpi_snd_mss,
          .round_trip = std::chrono::microseconds{std::min(info.tcpi_min_rtt, info.tcpi_rtt)}};
}

std::size_t SendWindow::room(Instant now) const {
  return now < looked_at_ + life_of_a_look ? room_ : lasting_room_;
}

void SendWindow::look(const Figures& figures, Instant now) {
  if (figures.acknowledged != acknowledged_ || figures.queued == 0)
    note_progress(figures.acknowledged, now);
  written_ = figures.acknowledged + figures.queued;
  looked_at_ = now;
  const std::size_t segment = std::max(figures.segment_size, ethernet_segment);
  const std::size_t on_trust = segments_on_trust * segment;
  lasting_room_ = left_of(on_trust, figures.queued);
  room_ = left_of(on_trust + recently_proven(figures.round_trip), figures.queued);
  // A short segment would tell the neighbor that our queue has run empty (life_watch.hpp).
  room_ -= room_ % segment;
  // Then the reader is slow, and not the link. The kernel's own bound holds, and it will wake us.
  if (figures.queued >= figures.neighbors_window) room_ = SIZE_MAX;
}

// A trickle proves nothing, since a shaper lets it pass at once.
void SendWindow::note_progress(std::uint64_t acknowledged, Instant now) {
  const Duration gap = now - std::exchange(progressed_at_, now);
  present_.at += gap > longest_even_gap ? gap / discount_of_a_longer_gap : gap;
  present_.proven +=
      left_of(std::min(acknowledged, filled_until_), std::exchange(acknowledged_, acknowledged));
}

std::uint64_t SendWindow::recently_proven(Duration round_trip) {
  const Duration span = longest_backlog + 2 * round_trip;
  if (present_.at >= samples_.back().at + span / std::ssize(samples_)) {
    std::shift_left(samples_.begin(), samples_.end(), 1);
    samples_.back() = present_;
  }
  const Sample& oldest = *std::ranges::lower_bound(samples_, present_.at - span, {}, &Sample::at);
  return present_.proven - oldest.proven;
}

void SendWindow::note_written(std::size_t bytes) {
  written_ += bytes;
  room_ = left_of(room_, bytes);
  lasting_room_ = left_of(lasting_room_, bytes);
  if (room_ == 0) filled_until_ = written_;
}

// Which adds at most an eighth to a wait, and costs a stalled link a few looks a second.
Instant SendWindow::next_look() const {
  return looked_at_ +
         std::clamp<Duration>((looked_at_ - progressed_at_) / 8, Milliseconds{1}, life_of_a_look);
}

}  // namespace kestrel
