#include "shell/control/commands/bulk_origination.hpp"

#include "shell/config_file/error.hpp"
#include "shell/config_file/originated.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/config_file/text_file.hpp"
#include "shell/control/commands/origination_checks.hpp"
#include "shell/control/socket/client.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/log.hpp"

namespace kestrel::control {
namespace {

constexpr std::size_t prefixes_in_a_slice = 4096;

// Checks every line, and only then changes routes. Both go a slice at a time.
class Bulk {
 public:
  // Without `lease_ends` it withdraws.
  Bulk(Router& router, std::string_view name, std::optional<Instant> lease_ends, Request& request)
      : router_{router},
        name_{name == "-" ? "standard input" : to_text(name)},
        lease_ends_{lease_ends},
        json_{request.json},
        commit_{request.commit},
        input_{request.take_input()} {
    request.expect_end();
  }
  Bulk(const Bulk&) = delete;
  Bulk& operator=(const Bulk&) = delete;
  Bulk(Bulk&&) = delete;
  Bulk& operator=(Bulk&&) = delete;
  ~Bulk() = default;

  Resume advance(std::string& out, Instant now) {
    if (input_) {
      run_or_refuse([this] { read_slice(); });
      return now;
    }
    // The table sets the pace, so that a lone `announce` waits for one slice at most.
    if (router_.live_routes().has_changes()) return now;
    if (!staged_.empty()) {
      commit_();  // a client that hangs up must not leave half of its file in effect
      apply_slice();
      return now;
    }
    out += json_ ? json_line({{"result", result()},
                              {"prefixes", applied_},
                              {"changes", changes_},
                              {"changed", changes_ > 0}})
                 : summary() + '\n';
    return finished;
  }

 private:
  [[nodiscard]] const char* result() const { return lease_ends_ ? "announced" : "withdrawn"; }
  [[nodiscard]] std::string summary() const {
    return fmt::format("prefixes {0}: {1}; already {0}: {2}", result(), changes_,
                       applied_ - changes_);
  }

  void read_slice() {
    if (!lines_) lines_.emplace(name_, *input_);
    const bool has_more = lines_->visit_some([this](std::string_view line) {
      try {
        stage(config::bare_entry(line));
      } catch (const CommandError& error) {
        throw config::Error{error.what()};  // which gains the line's number
      }
    });
    // A few spellings must not keep a lease from being renewed.
    expect_room_for(new_routes_ + spellings_.size() / 1024 * 2048);
    if (has_more) return;
    lines_.reset();
    input_.reset();
    spellings_.clear();
  }

  void stage(std::string_view line) {
    const Prefix prefix = config::parse_prefix(config::take_word(line));
    const SharedLiveRoute& route = route_spelled(line);
    expect_unlisted(router_, prefix);
    const auto entry = staged_.try_emplace(staged_.end(), prefix, route);
    if (!lease_ends_) {
      expect_not_the_hosts(router_, prefix);
    } else if (entry->second != route && entry->second->attributes != route->attributes) {
      throw CommandError{"{} is listed twice, with different communities", to_string(prefix)};
    } else if (!router_.live_routes().announced().contains(prefix)) {
      ++new_routes_;
    }
  }

  const SharedLiveRoute& route_spelled(std::string_view communities) {
    auto known = spellings_.find(communities);
    if (known != spellings_.end()) return known->second;
    SharedLiveRoute route = LiveRoutes::make_announcement(config::parse_own_attributes(communities),
                                                          lease_ends_.value_or(never));
    return spellings_.emplace(communities, std::move(route)).first->second;
  }

  void apply_slice() {
    LiveRoutes& live = router_.live_routes();
    for (std::size_t count = 0; count < prefixes_in_a_slice && !staged_.empty(); ++count) {
      const auto entry = staged_.extract(staged_.begin());
      const bool has_changed =
          lease_ends_ ? live.announce(entry.key(), entry.mapped()) : live.withdraw(entry.key());
      changes_ += has_changed ? 1 : 0;
      ++applied_;
    }
    if (staged_.empty() && changes_ > 0) log_line(summary() + " (kestrelctl)");
  }

  Router& router_;
  std::string name_;
  std::optional<Instant> lease_ends_;
  bool json_;
  std::function<void()> commit_;
  std::shared_ptr<const std::string> input_;  // until it has been read
  std::optional<config::TextLines> lines_;
  std::map<std::string, SharedLiveRoute, std::less<>> spellings_;
  std::map<Prefix, SharedLiveRoute> staged_;
  std::size_t new_routes_ = 0;
  std::size_t applied_ = 0;
  std::size_t changes_ = 0;
};

}  // namespace

Answer announce_file(Router& router, std::string_view name, Instant lease_ends, Request& request) {
  return std::bind_front(&Bulk::advance, std::make_unique<Bulk>(router, name, lease_ends, request));
}

Answer withdraw_file(Router& router, std::string_view name, Request& request) {
  return std::bind_front(&Bulk::advance,
                         std::make_unique<Bulk>(router, name, std::nullopt, request));
}

}  // namespace kestrel::control
