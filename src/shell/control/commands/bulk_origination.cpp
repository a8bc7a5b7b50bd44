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

Prefix prefix_or_host_in(std::string_view word) {
  if (word.contains('/')) return config::parse_prefix(word);
  const std::optional<Address> host = Address::parse(word);
  if (!host) throw CommandError{"{} is neither an address nor a prefix", config::excerpt(word)};
  return Prefix::host(*host);
}

// Checks every line, and only then changes routes. Both go a slice at a time.
class Bulk {
 public:
  enum class Verb : std::uint8_t { announce, withdraw };

  Bulk(Router& router, StagedFiles& files, Verb verb, std::string_view name,
       std::optional<Duration> lease, Request& request)
      : router_{router},
        files_{files},
        name_{name == "-" ? "standard input" : to_text(name)},
        lease_{lease ? router.live_routes().open_lease() : nullptr},
        lease_length_{lease.value_or(Duration{})},
        json_{request.json},
        commit_{request.commit},
        input_{request.take_input()},
        staged_{router.originator(), router.selection().prefixes(), verb == Verb::announce} {
    request.expect_end();
    files_.add(staged_);
  }
  Bulk(const Bulk&) = delete;
  Bulk& operator=(const Bulk&) = delete;
  Bulk(Bulk&&) = delete;
  Bulk& operator=(Bulk&&) = delete;
  ~Bulk() { files_.remove(staged_); }

  Resume advance(std::string& out, Instant now) {
    LiveRoutes& live = router_.live_routes();
    // The table sets the pace, so that another command waits for one slice of each file at most.
    if (awaited_catch_up_ > live.times_caught_up()) return now;
    if (input_) {
      if (!staged_.announces() && !is_sure_to_fit_ && !files_.announce_before(staged_)) {
        is_sure_to_fit_ = true;
        if (live.has_changes()) awaited_catch_up_ = live.times_caught_up() + 1;
      } else if (is_sure_to_fit_) {
        read_slice();
      } else {
        run_or_refuse([this] { read_slice(); });
      }
      return now;
    }
    if (!staged_.empty()) {
      commit_();  // a client that hangs up must not leave half of its file in effect
      apply_slice();
      return now;
    }
    if (lease_) live.set_end(*lease_, now + lease_length_);
    if (changes_ > 0) log_line(summary() + " (kestrelctl)");
    out += json_ ? json_line({{"result", result()},
                              {"prefixes", applied_},
                              {"changes", changes_},
                              {"changed", changes_ > 0}})
                 : summary() + '\n';
    return finished;
  }

 private:
  [[nodiscard]] const char* result() const {
    return staged_.announces() ? "announced" : "withdrawn";
  }
  [[nodiscard]] std::string summary() const {
    return fmt::format("prefixes {0}: {1}; already {0}: {2}", result(), changes_,
                       applied_ - changes_);
  }

  void read_slice() {
    lines_.visit_some(input_->unread, [this](std::string_view line) {
      try {
        // Block lists have `;` comments.
        line = config::bare_entry(line.substr(0, line.find(';')));
        if (!line.empty()) stage(line);
      } catch (const CommandError& error) {
        throw config::Error{error.what()};  // which gains the line's number
      }
    });
    // A few spellings must not keep a lease from being renewed.
    routes_to_come_ = new_routes_ + spellings_.size() / 1024 * 2048;
    room_.set(0);
    expect_room_for(routes_to_come_);
    room_.set(routes_to_come_ * bytes_for_a_route);
    if (input_->missing != 0 || !input_->unread.empty()) return;
    input_.reset();
    staged_.end_reading();
    spellings_.clear();
  }

  void stage(std::string_view line) {
    const Prefix prefix = prefix_or_host_in(config::take_word(line));
    if (!staged_.announces()) {
      config::parse_own_attributes(line);
      stage_withdrawal(prefix);
      return;
    }
    expect_unlisted(router_, prefix);
    const Announcements& announced = router_.live_routes().announced();
    const auto held = announced.find(prefix);
    const bool is_renewal = held != announced.end() &&
                            held->second.route->attributes == config::parse_own_attributes(line);
    if (is_renewal && staged_.mark(prefix)) return;
    const SharedLiveRoute& route = route_spelled(line);
    const SharedLiveRoute& first = staged_.add(prefix, route);
    if (first != route && first->attributes != route->attributes) {
      throw CommandError{"{} is listed twice, with different communities", to_string(prefix)};
    }
    if (held == announced.end()) ++new_routes_;
  }

  void stage_withdrawal(const Prefix& prefix) {
    expect_unlisted(router_, prefix);
    expect_not_the_hosts(router_, prefix);
    if (staged_.mark(prefix)) return;
    if (!is_sure_to_fit_ || router_.live_routes().announced().contains(prefix)) {
      staged_.add(prefix, nullptr);
    } else if (!staged_.was_added(prefix)) {
      ++applied_;
    }
  }

  const SharedLiveRoute& route_spelled(std::string_view communities) {
    auto known = spellings_.find(communities);
    if (known != spellings_.end()) return known->second;
    SharedLiveRoute route = LiveRoutes::make_route(config::parse_own_attributes(communities));
    return spellings_.emplace(communities, std::move(route)).first->second;
  }

  void apply_slice() {
    LiveRoutes& live = router_.live_routes();
    const std::size_t changes_before = changes_;
    for (std::size_t count = 0; count < prefixes_in_a_slice && !staged_.empty(); ++count) {
      const auto entry = staged_.take_next();
      if (!entry) continue;
      const auto& [prefix, route] = *entry;
      files_.strike_out(prefix, &staged_);
      const bool has_changed =
          staged_.announces() ? live.announce(prefix, {route, lease_}) : live.withdraw(prefix);
      changes_ += has_changed ? 1 : 0;
      ++applied_;
    }
    if (changes_ != changes_before) awaited_catch_up_ = live.times_caught_up() + 1;
    room_.set((routes_to_come_ - std::min(new_routes_, changes_)) * bytes_for_a_route);
  }

  Router& router_;
  StagedFiles& files_;
  std::string name_;
  std::shared_ptr<Lease> lease_;
  Duration lease_length_;
  bool json_;
  std::function<void()> commit_;
  std::shared_ptr<Upload> input_;  // until it has been read
  config::TextLines lines_{name_};
  std::map<std::string, SharedLiveRoute, std::less<>> spellings_;
  StagedFile staged_;
  // All earlier announcements are in the table, so a withdrawal needs no memory to speak of.
  bool is_sure_to_fit_ = false;
  std::uint64_t awaited_catch_up_ = 0;
  std::size_t new_routes_ = 0;
  std::size_t applied_ = 0;
  std::size_t changes_ = 0;
  std::size_t routes_to_come_ = 0;
  PromisedMemory room_;  // for those
};

}  // namespace

Answer announce_file(Router& router, StagedFiles& files, std::string_view name,
                     std::optional<Duration> lease, Request& request) {
  return std::bind_front(&Bulk::advance, std::make_unique<Bulk>(router, files, Bulk::Verb::announce,
                                                                name, lease, request));
}

Answer withdraw_file(Router& router, StagedFiles& files, std::string_view name, Request& request) {
  return std::bind_front(&Bulk::advance, std::make_unique<Bulk>(router, files, Bulk::Verb::withdraw,
                                                                name, std::nullopt, request));
}

}  // namespace kestrel::control
