#include "shell/kestreld/send_window.hpp"

#include <linux/tcp.h>

#include <algorithm>
#include <utility>

#include "shell/io/tcp.hpp"

namespace kestrel {
namespace {

constexpr Duration longest_backlog = Seconds{1};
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
  const bool has_progressed =
      std::exchange(acknowledged_, figures.acknowledged) != figures.acknowledged;
  if (has_progressed || figures.queued == 0) progressed_at_ = now;
  looked_at_ = now;
  const std::size_t segment = std::max(figures.segment_size, ethernet_segment);
  const std::size_t on_trust = segments_on_trust * segment;
  lasting_room_ = left_of(on_trust, figures.queued);
  room_ = left_of(on_trust + recently_acknowledged(figures, now), figures.queued);
  // A short segment would tell the neighbor that our queue has run empty (life_watch.hpp).
  room_ -= room_ % segment;
  // Then the reader is slow, and not the link. The kernel's own bound holds, and it will wake us.
  if (figures.queued >= figures.neighbors_window) room_ = SIZE_MAX;
}

std::uint64_t SendWindow::recently_acknowledged(const Figures& figures, Instant now) {
  const Duration span = longest_backlog + 2 * figures.round_trip;
  if (now >= samples_.back().at + span / std::ssize(samples_)) {
    std::shift_left(samples_.begin(), samples_.end(), 1);
    samples_.back() = {now, figures.acknowledged};
  }
  const Sample& oldest = *std::ranges::lower_bound(samples_, now - span, {}, &Sample::at);
  return figures.acknowledged - oldest.acknowledged;
}

void SendWindow::note_written(std::size_t bytes) {
  room_ = left_of(room_, bytes);
  lasting_room_ = left_of(lasting_room_, bytes);
}

// Which adds at most an eighth to a wait, and costs a stalled link a few looks a second.
Instant SendWindow::next_look() const {
  return looked_at_ +
         std::clamp<Duration>((looked_at_ - progressed_at_) / 8, Milliseconds{1}, life_of_a_look);
}

}  // namespace kestrel
