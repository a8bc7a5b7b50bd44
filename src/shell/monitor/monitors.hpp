#pragma once

#include "shell/monitor/bmp_collector.hpp"
#include "shell/monitor/metrics_server.hpp"

namespace kestrel::monitor {

// The metrics server and the BMP collectors that the configuration asks for, if any.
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

 private:
  EventLoop& loop_;
  Router& router_;
  std::function<std::string()> metrics_;
  std::unique_ptr<MetricsServer> metrics_server_;
  std::list<bmp::Collector> collectors_;
};

}  // namespace kestrel::monitor
