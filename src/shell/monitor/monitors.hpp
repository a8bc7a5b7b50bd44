#pragma once

#include "shell/monitor/bmp_collector.hpp"
#include "shell/monitor/metrics_server.hpp"
#include "shell/monitor/update_log.hpp"

namespace kestrel::monitor {

// The metrics server, the BMP collectors and the MRT log that the configuration asks for, if any.
class Monitors {
 public:
  Monitors(EventLoop& loop, Router& router, std::function<std::string()> metrics)
      : loop_{loop}, router_{router}, metrics_{std::move(metrics)} {}

  // Throws std::system_error if it cannot listen, and then serves nothing.
  void serve_metrics(const std::optional<Endpoint>& endpoint);
  // After a refused reload. It only logs a failure.
  void restore_metrics(const std::optional<Endpoint>& endpoint);
  // Keeps the connections that stay the same.
  void feed_collectors(const BmpConfig& config);
  [[nodiscard]] const std::list<bmp::Collector>& collectors() const { return collectors_; }
  // Starts the MRT log's thread, which then stays. Throws std::system_error.
  void prepare_update_log(const std::optional<MrtConfig>& config) {
    if (config && !update_log_) update_log_.emplace(loop_, router_);
  }
  void log_updates(const std::optional<MrtConfig>& config) {
    prepare_update_log(config);
    if (update_log_) update_log_->configure(config);
  }
  bool is_update_log_written() { return !update_log_ || update_log_->begin_flush(); }
  void flush_update_log() {
    if (update_log_ && !update_log_->flush())
      throw std::runtime_error{"the disk has yet to take records of the MRT log"};
  }
  [[nodiscard]] std::optional<RecordSpool::Status> update_log_status() const {
    return update_log_.transform(&UpdateLog::status);
  }

 private:
  EventLoop& loop_;
  Router& router_;
  std::function<std::string()> metrics_;
  std::unique_ptr<MetricsServer> metrics_server_;
  std::list<bmp::Collector> collectors_;
  std::optional<UpdateLog> update_log_;
};

}  // namespace kestrel::monitor
