#include <algorithm>

#include "core/base/number.hpp"
#include "lab/check/nlri.hpp"
#include "lab/routers/bird_config.hpp"
#include "lab/routers/bird_log.hpp"
#include "lab/routers/process.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

using LineReader = std::function<void(std::string_view)>;

struct Reconfigured : std::runtime_error {
  Reconfigured() : runtime_error{"BIRD was reconfigured during each listing of its table"} {}
};

// A line of an answer is a four-digit code and a sign before its text, or else a space. The
// greeting and the answer to each command end with a line whose code starts with 0, and
// whose sign is no dash.
class AnswerReader {
 public:
  AnswerReader(std::size_t commands, LineReader read)
      : ends_left_{commands + 1}, read_{std::move(read)} {}

  bool operator()(std::string_view piece) {
    pending_ += piece;
    const std::size_t whole = pending_.rfind('\n') + 1;
    for (const auto line : split(std::string_view{pending_}.substr(0, whole), "\n")) {
      if (line.starts_with("8004")) throw Reconfigured{};
      if (line[0] == '8' || line[0] == '9') refuse("BIRD answered {:?}", line);
      if (line[0] == '0' && !line.substr(std::min(4UZ, line.size())).starts_with('-')) {
        --ends_left_;
      } else {
        read_(line.substr(line[0] == ' ' ? 1 : std::min<std::size_t>(5, line.size())));
      }
    }
    pending_.erase(0, whole);
    return ends_left_ == 0;
  }

 private:
  std::size_t ends_left_;
  LineReader read_;
  std::string pending_;
};

Query bird_query(std::string commands, LineReader read) {
  const auto count = static_cast<std::size_t>(std::ranges::count(commands, '\n'));
  return {std::move(commands), AnswerReader{count, std::move(read)}};
}

// The neighbor that a protocol's name stands for.
std::optional<RouterIndex> neighbor_of(std::string_view protocol) {
  return protocol.starts_with('n') ? parse_number<RouterIndex>(protocol.substr(1)) : std::nullopt;
}

// Reads "show route all", where a route's first line is followed by indented attributes.
class TableReader {
 public:
  explicit TableReader(const RouteSink& sink) : sink_{sink} {}

  void read(std::string_view line) {
    if (line.starts_with("\tBGP.as_path:") || line.starts_with("\tbgp_path:")) {
      for (const auto word : split(line.substr(line.find(':') + 1))) {
        path_.push_back(Asn{parse_number<std::uint32_t>(word).value_or(0)});
      }
    } else if (!line.starts_with('\t') && line.contains('[')) {
      flush();
      const auto prefix = Prefix::parse(line.substr(0, line.find(' ')));
      if (!prefix) refuse("BIRD listed {:?}", line);
      prefix_ = *prefix;
      line.remove_prefix(line.find('[') + 1);
      const auto neighbor = neighbor_of(line.substr(0, line.find(' ')));
      neighbor_ = neighbor ? router_id(*neighbor) : RouterId{};
    }
  }

  void flush() {
    if (!prefix_) return;
    std::array<std::uint8_t, 17> nlri{static_cast<std::uint8_t>(prefix_->length())};
    std::ranges::copy(prefix_->address().bytes(), nlri.begin() + 1);
    sink_(
        {prefix_->family(), neighbor_, path_, Bytes{nlri}.first(1 + bytes_for(prefix_->length()))});
    prefix_.reset();
    path_.clear();
  }

 private:
  const RouteSink& sink_;
  std::optional<Prefix> prefix_;
  RouterId neighbor_{};
  std::vector<Asn> path_;
};

class Bird : public Make {
 public:
  Bird(const Setup& setup, std::filesystem::path program)
      : setup_{setup}, program_{std::move(program)} {
    const auto output = setup.folder / "bird-version";
    Process{{program_, "--version"}, output}.wait();
    const std::string version = read_file(output);
    const auto major = number_after(version, "BIRD version");
    if (major < 2) refuse("{} is not BIRD 2 or later", program_.string());
    has_send_hold_timer_ = major > 2 || number_after(version, ".") >= 15;
  }

  [[nodiscard]] std::string name() const override { return "bird"; }
  [[nodiscard]] std::uint64_t least_memory() const override {
    return 500'000 + 200 * setup_.scenario.prefixes.size();
  }
  [[nodiscard]] std::uint64_t usual_memory() const override {
    return 1'500'000 + 540 * setup_.scenario.prefixes.size();
  }

  [[nodiscard]] std::string config(RouterIndex router,
                                   const std::string& originations) const override {
    return bird_config(setup_, router, originations, has_send_hold_timer_);
  }

  [[nodiscard]] std::string origination_line(const Origination& origination) const override {
    std::string line = fmt::format("route {} blackhole {{",
                                   to_string(setup_.scenario.prefixes[origination.prefix]));
    for (const auto community : split(origination.communities)) {
      const Words parts = split(community, ":");
      line += fmt::format(" bgp_{}community.add(({}));", parts.size() == 3 ? "large_" : "",
                          fmt::join(parts, ","));
    }
    return line + " };\n";
  }
  [[nodiscard]] std::pair<std::string, std::string> around_originations(
      Family family) const override {
    return {fmt::format("protocol static own{0} {{ ipv{0};\n", family == Family::ipv4 ? 4 : 6),
            "}\n"};
  }

  [[nodiscard]] std::vector<std::string> command(RouterIndex router) const override {
    return {program_, "-f", "-c", setup_.file(router, ".conf"), "-s", setup_.file(router, ".sock")};
  }

  [[nodiscard]] std::optional<Query> tracking_query() const override { return std::nullopt; }

  // BIRD loses a SIGHUP that comes while it is reloading.
  [[nodiscard]] std::optional<Query> reload_query() const override {
    return bird_query("configure\n", [](std::string_view) {});
  }

  [[nodiscard]] Query status_query(Status& status) const override {
    status = {.tracked_changes = 0};
    return bird_query("show protocols\nshow protocols all \"count_*\"\n",
                      [&status, churn = false](std::string_view line) mutable {
                        if (line.starts_with('n') && line.contains("Established"))
                          ++status.established;
                        if (line.starts_with("count_")) churn = line.starts_with("count_churn");
                        const auto changes = number_after(line, "Export updates:") +
                                             number_after(line, "Export withdraws:");
                        status.changes += churn ? 0 : changes;
                        *status.tracked_changes += churn ? -changes : changes;
                      });
  }

  // BIRD keeps no count of a session's starts, but its log has them, with exact times.
  [[nodiscard]] std::vector<SessionStatus> read_sessions(RouterIndex router) const override {
    auto by_protocol = read_bird_log(read_file(setup_.file(router, ".events")));
    std::vector<SessionStatus> sessions;
    for (const Link& link : setup_.scenario.routers[router].links) {
      SessionStatus& status = sessions.emplace_back(by_protocol[fmt::format("n{}", link.neighbor)]);
      // This misdates a line from before a step, but only the check that spans the step minds.
      for (UnixTime* time : {&status.last_up, &status.last_down}) {
        if (*time != 0) *time -= clock_step();
      }
    }
    return sessions;
  }

  void read_table(RouterIndex router, const RouteSink& sink) const override {
    TableReader table{sink};
    const std::string lines = list_table(router);
    for (const auto line : split(lines, "\n")) table.read(line);
    table.flush();
  }

 private:
  // Churn reloads a BIRD, which cuts its listing short.
  [[nodiscard]] std::string list_table(RouterIndex router, int tries_left = 10) const {
    std::string lines;
    try {
      Call{setup_.file(router, ".sock"),
           bird_query("show route table master4 table master6 primary all\n",
                      [&](std::string_view line) { lines.append(line).push_back('\n'); })}
          .finish();
    } catch (const Reconfigured&) {
      if (tries_left == 1) throw;
      return list_table(router, tries_left - 1);
    }
    return lines;
  }

  const Setup& setup_;
  std::filesystem::path program_;
  bool has_send_hold_timer_ = false;
};

}  // namespace

std::unique_ptr<Make> make_bird(const Setup& setup, std::filesystem::path program) {
  return std::make_unique<Bird>(setup, std::move(program));
}

}  // namespace kestrel::lab
