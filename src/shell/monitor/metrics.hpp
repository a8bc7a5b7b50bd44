#pragma once

#include <string>

#include "core/router/router.hpp"
#include "shell/monitor/record_spool.hpp"

namespace kestrel::monitor {

using PerServer = std::vector<std::pair<std::string, std::size_t>>;

// What the daemon knows beyond its router.
struct DaemonHealth {
  bool is_settled = true;
  bool last_reload_succeeded = true;
  bool awaits_confirmation = false;
  PerServer rpki_up;
  PerServer rpki_records;
  PerServer rpki_aspas;
  PerServer bmp_connected;
  std::optional<RecordSpool::Status> update_log;
  std::optional<std::size_t> kernel_filters;  // if FlowSpec rules are installed
};

// In Prometheus's text format.
std::string format_metrics(const Router& router, const DaemonHealth& health);

}  // namespace kestrel::monitor
