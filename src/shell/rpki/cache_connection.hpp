#pragma once

#include "core/config/server.hpp"
#include "shell/rpki/name_lookup.hpp"
#include "shell/rpki/record_source.hpp"
#include "shell/rpki/rtr_client.hpp"

namespace kestrel::rpki {

// Drives an RtrClient over TCP.
class CacheConnection final : public RecordSource {
 public:
  CacheConnection(EventLoop& loop, Server server, std::function<void(RoaBatch)> deliver);

  void restart(std::string reason) override;
  void refuse_batch() override;
  // The client may have ended the connection before its last batch is delivered.
  [[nodiscard]] bool is_up() const override {
    return has_delivered_ && client_.state() != RtrClient::State::idle;
  }
  [[nodiscard]] bool is_expected() const override;
  [[nodiscard]] Instant expiry() const override { return client_.expiry(); }
  void set_expiry(Instant expiry) override { client_.set_expiry(expiry); }
  [[nodiscard]] CacheStatus status() const override;

 private:
  void on_ready();
  void on_timer();
  void on_resolved(const NameLookup::Result& addresses);
  void connect_to_next();
  void forget_addresses();
  void perform_actions();
  void perform(const Dial& dial);
  void perform(const Send& send);
  void perform(const Close& close);
  void perform(RoaBatch& batch);
  void perform(const Skipped& skipped);
  void perform(const Expired& expired);
  void log(std::string_view text) const;

  EventLoop& loop_;
  Server server_;
  std::optional<NameLookup> lookup_;
  std::size_t attempts_ = 0;
  std::vector<Address> untried_;  // in this attempt
  std::function<void(RoaBatch)> deliver_;
  RtrClient client_;
  RtrActions actions_;
  std::string last_error_;
  bool has_delivered_ = false;  // on this connection
  Instant expected_until_ = Clock::now() + longest_first_wait;
  FileDescriptor socket_;
  std::optional<EventLoop::Watch> watch_;
  EventLoop::Timer timer_;
  EventLoop::Timer next_address_;
};

}  // namespace kestrel::rpki
