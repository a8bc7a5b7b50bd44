#include "shell/kestreld/reloader.hpp"

#include <algorithm>

#include "shell/config_file/load.hpp"
#include "shell/io/background.hpp"
#include "shell/io/log.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {

void Reloader::request(bool force, Done done) {
  next_.is_wanted = true;
  next_.force = next_.force || force;
  if (done) next_.waiting.push_back(std::move(done));
  if (!is_busy()) start();
}

void Reloader::start() {
  running_ = std::exchange(next_, {});
  read();
}

void Reloader::read() {
  if (Clock::now() < pause_until_()) {
    pause_.set(pause_until_());
    return;
  }
  reader_ = run_in_background([this, config = &config_()] {
    if (!run_if_memory_allows([&] { loaded_ = load_config(path_, {}, config); })) {
      loaded_ = std::unexpected("there is not enough memory to read " + path_.string());
    }
    loop_.post([this] { finish(); });
  });
}

void Reloader::finish() {
  reader_ = {};
  if (loaded_ && Clock::now() < pause_until_()) {
    read();  // afresh, since the file may have been mended by then
    return;
  }
  const Requests requests = std::exchange(running_, {});
  const Outcome outcome =
      loaded_ ? apply_(std::move(*loaded_), requests.force) : std::unexpected(loaded_.error());
  last_succeeded_ = outcome.has_value();
  if (outcome) std::ranges::for_each(*outcome, log_line);
  log_line(outcome ? "reloaded " + path_.string()
                   : "reload refused, nothing changed: " + outcome.error());
  if (next_.is_wanted) start();
  for (const Done& done : requests.waiting) done(outcome);
}

}  // namespace kestrel
