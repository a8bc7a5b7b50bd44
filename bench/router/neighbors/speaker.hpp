#pragma once

#include <limits>
#include <mutex>
#include <string>

#include "core/base/file_descriptor.hpp"
#include "neighbors/ledger.hpp"
#include "neighbors/tape.hpp"

namespace kestrel::bench {

// False if the connection is lost.
bool send_all(int socket, Bytes bytes);

// What a session has seen since it came up.
struct Tally {
  Time established;
  std::size_t updates = 0;
  std::size_t bytes = 0;
  Time last_heard;
  Clock::duration worst_lateness{};  // of a message, beyond the keepalive interval
  std::string fault;                 // why it fell; empty while it stands
};

// One neighbor of the router. Only `send` may be called while another thread uses it.
class Speaker {
 public:
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  Speaker(const Peer& peer, PerFamily<bool> families) : peer_{peer}, families_{families} {}

  // Exchanges OPENs on a blocking socket. False if the router is not ready for it.
  bool open(const Expectation& expectation);
  void close();
  void send(Bytes messages);
  // Reads once and checks what came, but a route server's client leaves its UPDATEs on the tape.
  // The arguments are the calling thread's own.
  void read(Stream& scratch, std::vector<Change>& changes, Tape& tape);
  // Checks those UPDATEs, as of the times at which they came.
  void check_backlog(const Tape& tape, std::vector<Change>& changes);
  // Sends a keepalive if one is due, and renews a slow reader's allowance.
  void tick(Time now);

  // A slow reader also gets a small socket buffer at its next `open`.
  void limit_reading(std::size_t bytes_a_tick) { bytes_a_tick_ = bytes_a_tick; }
  void count_bytes_only() { checks_ = false; }

  [[nodiscard]] bool is_open() const { return static_cast<bool>(socket_); }
  [[nodiscard]] bool has_backlog() const { return !backlog_.empty(); }
  [[nodiscard]] bool is_slow() const { return bytes_a_tick_ != unlimited; }
  [[nodiscard]] bool wants_input() const { return tally_.fault.empty() && allowance_ > 0; }
  [[nodiscard]] int socket() const { return socket_.get(); }
  [[nodiscard]] const Peer& peer() const { return peer_; }
  [[nodiscard]] Tally& tally() { return tally_; }
  [[nodiscard]] std::optional<Ledger>& ledger() { return ledger_; }  // an open receiver has one

 private:
  bool dial();
  bool await(MessageType type, Stream& message) const;
  [[nodiscard]] Additions additions() const;

  Peer peer_;
  PerFamily<bool> families_;
  FileDescriptor socket_;
  std::mutex sending_;
  Clock::duration keepalive_interval_{};
  Time next_keepalive_;
  Stream partial_;
  std::vector<Tape::Stretch> backlog_;
  std::size_t bytes_a_tick_ = unlimited;
  std::size_t allowance_ = unlimited;
  bool checks_ = true;
  Tally tally_;
  std::optional<Ledger> ledger_;
};

}  // namespace kestrel::bench
