#include "shell/kestreld/caller_list.hpp"

#include <fmt/format.h>

#include <fstream>

#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr Duration time_between_writes = Milliseconds{100};

// Returns why it failed, if it did. A crash leaves either the old list or the new one.
std::string replace_list(const std::filesystem::path& path, const std::string& text) {
  if (text.empty()) return ::unlink(path.c_str()) == 0 || errno == ENOENT ? "" : error_text();
  const std::string draft = path.string() + ".new";
  std::ofstream file{draft};
  file << text;
  file.close();
  return file && std::rename(draft.c_str(), path.c_str()) == 0 ? "" : error_text();
}

}  // namespace

CallerList::CallerList(EventLoop& loop, Router& router)
    : loop_{loop}, router_{router}, path_{router.config().control.string() + ".callers"} {
  router.add_observer(*this);
}

void CallerList::call_back() {
  std::ifstream file{path_};
  for (std::string line; std::getline(file, line);) {
    text_ += line + '\n';
    if (const auto address = Address::parse(line))
      router_.roster().call_back(*address, Clock::now());
  }
  neighbors_changed();
}

void CallerList::follow(const Neighbor& neighbor) {
  if (neighbor.config().range) neighbors_changed();
}

void CallerList::update() {
  if (!under_way_.expired()) {
    timer_.set(Clock::now() + time_between_writes);
    return;
  }
  std::string text;
  for (const Address& address : router_.roster().callers_that_hold_our_routes(Clock::now()))
    text += to_string(address) + '\n';
  if (std::exchange(text_, text) == text) return;
  auto draft = std::make_shared<Draft>(std::move(text));
  under_way_ = draft;
  writer_.emplace(
      loop_, [draft, path = path_] { draft->error = replace_list(path, draft->text); },
      [this, draft](FileJob::Outcome outcome) {
        const std::string error = outcome ? draft->error : "the system does not answer";
        if (!error.empty() && complaints_.allow(Clock::now())) {
          log_line(
              fmt::format("cannot write {}: {}; after a restart, a range's neighbors must call",
                          path_.string(), error));
        }
        writer_.reset();
      });
}

}  // namespace kestrel
