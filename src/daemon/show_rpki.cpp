#include "daemon/show_rpki.hpp"

#include "control/record.hpp"

namespace kestrel {

std::string show_rpki(const rpki::RoaFeed& feed, bool json) {
  using control::Record;
  std::vector<Record> records;
  for (const rpki::CacheStatus& cache : feed.status()) {
    records.push_back(
        {{"cache", to_string(cache.endpoint)},
         {"state", cache.state},
         {"records", cache.records},
         {"serial", cache.serial},
         {"expires_in_s", cache.expires_in ? Record(cache.expires_in->count()) : Record()},
         {"last_error", cache.last_error}});
  }
  return control::tabulate(records,
                           {{"CACHE", "cache"},
                            {"STATE", "state"},
                            {"RECORDS", "records"},
                            {"SERIAL", "serial"},
                            {"EXPIRES IN S", "expires_in_s"},
                            {"LAST ERROR", "last_error"}},
                           json);
}

}  // namespace kestrel
