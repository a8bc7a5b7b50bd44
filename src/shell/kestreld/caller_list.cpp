#include "shell/kestreld/caller_list.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <fstream>

#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr Duration time_between_writes = Milliseconds{100};
constexpr Duration time_between_attempts = Seconds{5};
constexpr std::uintmax_t largest_list = max_neighbors * INET6_ADDRSTRLEN;

// Returns why it failed, if it did. A crash leaves either the old list or the new one.
std::string replace_list(const std::filesystem::path& path, const std::string& text) {
  if (text.empty()) return ::unlink(path.c_str()) == 0 || errno == ENOENT ? "" : error_text();
  const std::string draft = path.string() + ".new";
  ::unlink(draft.c_str());
  std::ofstream file{draft, std::ios::noreplace};  // so never through a link, or into a pipe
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
  std::error_code error;
  const std::uintmax_t size = file_size(path_, error);  // which only a regular file has
  if (error == std::errc::no_such_file_or_directory) return;
  text_.reset();
  neighbors_changed();
  if (!error && size > largest_list) error = std::make_error_code(std::errc::file_too_large);
  std::ifstream file;
  if (!error) file.open(path_);
  if (!file.is_open()) {
    log_line(fmt::format("cannot read {}: {}; a range's neighbors must call", path_.string(),
                         error ? error.message() : error_text()));
    return;
  }
  std::vector<Address> callers;
  for (std::string line; std::getline(file, line);) {
    if (const auto address = Address::parse(line)) callers.push_back(*address);
  }
  router_.roster().call_back(callers, Clock::now());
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
        // A list that cannot be removed only costs the next run some calls.
        if (!error.empty() && !draft->text.empty()) try_again(error);
        writer_.reset();
      });
}

void CallerList::try_again(const std::string& error) {
  text_.reset();
  timer_.set(Clock::now() + time_between_attempts);
  if (!complaints_.allow(Clock::now())) return;
  log_line(fmt::format("cannot write {}: {}; after a restart, a range's neighbors must call",
                       path_.string(), error));
}

}  // namespace kestrel
