#pragma once

#include <atomic>
#include <list>
#include <map>
#include <thread>

#include "shell/bfd/sockets.hpp"
#include "shell/bfd/speaker.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel::bfd {

// Runs BFD on a thread of its own, so that no amount of table work can make it late.
//
// On a busy host the owner's thread may be off the processor for seconds, holding any lock, the
// allocator's included. So while a session is up and the peers stay the same, our thread takes no
// lock and allocates nothing.
//
// A wake-up costs more than a packet, so packets wake nobody. They wait in the socket, with the
// time of their arrival, until it is time to send.
class Service {
 public:
  // What an upgrade hands over.
  struct Saved {
    std::vector<Speaker::Entry> sessions;
    std::vector<Sockets::Saved> sockets;
    bool has_outranked = false;     // by lowering the thread from which the next program starts
    bool has_read_no_more = false;  // so the neighbors' later packets wait in the sockets

    void carry(auto& archive) {
      archive("session", sessions);
      archive("socket", sockets);
      archive("outranked", has_outranked);
      archive("read no more?", has_read_no_more);
    }
  };

  Service();
  explicit Service(const Saved& saved);
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  Service(Service&&) = delete;
  Service& operator=(Service&&) = delete;
  // Tells every neighbor that we stop on purpose.
  ~Service();

  // `report` runs on the thread of `owner`, and at once for the news that has waited.
  void report_to(EventLoop& owner, Speaker::Report report);
  // It waits for our thread.
  [[nodiscard]] Saved save();
  // Tells the neighbors to put up with a silence, saves, and calls `exec`, whose exceptions it
  // passes on. All that is done on our thread. So no packet is read meanwhile, and the next program
  // starts at the priority that the owner's thread had before we lowered it.
  void hand_over(Duration silence, const std::function<void(Saved)>& exec);
  // Leaves out the peers whose sockets cannot be had, and sockets() says why.
  void configure(std::vector<Peer> peers);
  [[nodiscard]] const Sockets& sockets() const { return latest_->sockets; }
  // Says that the peer's BGP session has come up or has ended.
  void follow_session(std::string_view name, bool is_established);
  // Says that it has ended, but that BFD is to go on: see Speaker::watch().
  void watch_restart(std::string_view name);
  // Slows the sessions that nobody asked for, from their next packet on.
  void set_resting(bool is_resting) { is_resting_ = is_resting; }
  void set_time_to_spare(bool has_some) { has_time_to_spare_ = has_some; }
  // Says that sockets() had no rival at that time. Until then, a silence may be a rival's doing.
  void set_ports_ours_at(Instant when) { ports_ours_at_ = when; }

 private:
  // All that the two threads tell each other about one peer.
  struct Mailbox {
    std::atomic<bool> wants_restart;
    std::atomic<bool> wants_watch;
    std::atomic<bool> wants_hail;
    std::atomic<bool> is_established;
    std::atomic<bool> has_news;
    std::atomic<bool> has_first_packet;
    std::atomic<State> state{State::down};
    std::atomic<Heartbeat> heartbeat;
    std::atomic<Instant> silent_since{never};
    std::atomic<Duration> alarm_time{};
    std::atomic<Duration> detection_time{};
    std::atomic<Duration> expiry_time{};
    std::atomic<Instant> failed_at;
    std::atomic<Failure> failure;
    std::atomic<bool> has_reading;
    std::atomic<float> loss;  // negative if unknown
    std::atomic<std::uint8_t> faults;
  };
  struct Setup {
    std::vector<Peer> peers;
    Sockets sockets;
    std::map<std::string, std::shared_ptr<Mailbox>, std::less<>> mailboxes;
  };

  // On the owner's thread.
  std::shared_ptr<const Setup> set_up(std::vector<Peer> peers);
  void read_news();
  // On ours.
  void run();
  [[nodiscard]] Saved describe() const;
  void outrank_owner();
  void use(std::shared_ptr<const Setup> setup);
  void watch_sockets();
  void read_requests();
  void tell(const Change& change);

  Speaker::Report report_;
  std::shared_ptr<const Setup> latest_ = std::make_shared<Setup>();
  std::atomic<bool> is_resting_ = false;
  std::atomic<bool> has_time_to_spare_ = false;
  std::atomic<bool> has_owner_ = false;
  std::atomic<Instant> ports_ours_at_;
  FileDescriptor news_bell_;
  FileDescriptor request_bell_;
  std::optional<EventLoop::Watch> news_watch_;

  // The rest belongs to our thread.
  EventLoop loop_;
  std::shared_ptr<const Setup> setup_ = latest_;
  EventLoop::Watch request_watch_;
  std::list<EventLoop::Watch> watches_;
  Speaker speaker_;
  bool running_ = true;
  bool wakes_for_packets_ = false;
  bool has_risen_ = false;
  bool has_lowered_owner_ = false;
  bool had_outranked_ = false;  // in an earlier program, whose lowered thread has started ours
  std::thread thread_;
};

}  // namespace kestrel::bfd
