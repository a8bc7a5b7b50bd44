#include "shell/monitor/monitors.hpp"

#include "shell/io/log.hpp"

namespace kestrel::monitor {

void Monitors::serve_metrics(const std::optional<Endpoint>& endpoint) {
  if (metrics_server_ && metrics_server_->endpoint() == endpoint) return;
  metrics_server_.reset();  // first, since a wildcard and a single address cannot share a port
  if (endpoint) metrics_server_ = std::make_unique<MetricsServer>(loop_, *endpoint, metrics_);
}

void Monitors::restore_metrics(const std::optional<Endpoint>& endpoint) {
  try {
    serve_metrics(endpoint);
  } catch (const std::system_error& error) {
    log_line(error.what());
  }
}

void Monitors::feed_collectors(const BmpConfig& config) {
  collectors_.remove_if([&](const bmp::Collector& collector) {
    return collector.is_after_policy() != config.after_policy ||
           std::ranges::count(config.collectors, collector.endpoint()) == 0;
  });
  for (const Endpoint& endpoint : config.collectors) {
    if (std::ranges::count(collectors_, endpoint, &bmp::Collector::endpoint) == 0) {
      collectors_.emplace_back(loop_, router_, endpoint, config.after_policy);
    }
  }
}

}  // namespace kestrel::monitor
