#pragma once

#include <functional>

#include "check/findings.hpp"
#include "check/timeline.hpp"
#include "model/catalogs.hpp"

namespace history {

// A copy of a real record, to be altered into what a faulty router would have left.
class Forgery {
 public:
  explicit Forgery(const std::filesystem::path& original);  // which has `scenario` beside it

  // A router and one of its connections, established at `time`.
  struct Spot {
    RouterId router;
    Link link;
    std::uint32_t connection;
    Millis time;
  };
  [[nodiscard]] std::vector<Spot> spots(RouterId router, Millis time) const;
  [[nodiscard]] const Record& record() const { return record_; }
  [[nodiscard]] const Timeline& timeline() const { return timeline_; }

  void say(const Spot& spot, const Update& update);
  void say_bytes(const Spot& spot, Bytes messages);
  void hear(const Spot& spot, const Update& update);
  void hear_bytes(const Spot& spot, Bytes messages);
  // From here on, say and hear use catalogs, and take one prefix at a time.
  void use_catalogs() { uses_catalogs_ = true; }
  // The neighbor's, to the name of a Detour.
  void reply(Spot spot, catalogs::Kind kind);
  void add(Event event, Millis time, Bytes payload = {}, Nanos later = 0);
  void remove(const std::function<bool(const Event&)>& unwanted);
  void shift_clock(HostId host, Millis by);
  Settings& claimed_settings() { return record_.settings; }
  [[nodiscard]] Findings check() const;

 private:
  std::filesystem::path original_;
  Record record_;
  Timeline timeline_;
  std::vector<std::pair<Event, Bytes>> events_;
  bool uses_catalogs_ = false;
};

}  // namespace history
