#include "shell/control/commands/servers.hpp"

#include "shell/control/text/record.hpp"

namespace kestrel::control {

Answer show_bmp(const monitor::Monitors& monitors, Request& request) {
  request.expect_end();
  std::vector<Record> records;
  for (const monitor::bmp::Collector& collector : monitors.collectors()) {
    records.push_back({{"collector", to_string(collector.endpoint())},
                       {"connected", collector.is_connected()},
                       {"bytes_sent", collector.bytes_sent()},
                       {"last_error", collector.last_error()}});
  }
  return answer_with(tabulate(records,
                              {{"COLLECTOR", "collector"},
                               {"CONNECTED", "connected"},
                               {"BYTES SENT", "bytes_sent"},
                               {"LAST ERROR", "last_error"}},
                              request.json));
}

Answer show_rpki(const rpki::RoaFeed& feed, Request& request) {
  request.expect_end();
  std::vector<Record> records;
  for (const rpki::CacheStatus& cache : feed.status()) {
    records.push_back(
        {{"cache", cache.name},
         {"state", cache.state},
         {"version", cache.version ? Record(*cache.version) : Record()},
         {"records", cache.records},
         {"aspas", cache.aspas},
         {"serial", cache.serial},
         {"expires_in_s", cache.expires_in ? Record(cache.expires_in->count()) : Record()},
         {"last_error", cache.last_error}});
  }
  return answer_with(tabulate(records,
                              {{"CACHE", "cache"},
                               {"STATE", "state"},
                               {"VERSION", "version"},
                               {"ROAS", "records"},
                               {"ASPAS", "aspas"},
                               {"SERIAL", "serial"},
                               {"EXPIRES IN S", "expires_in_s"},
                               {"LAST ERROR", "last_error"}},
                              request.json));
}

}  // namespace kestrel::control
