#include <nlohmann/json.hpp>

#include "lab/routers/kestrel_config.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

using boost::endian::load_little_u16;
using boost::endian::load_little_u32;
using nlohmann::json;

Bytes as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// Takes the output so far, and returns how much of it is used up.
using OutputReader = std::function<std::size_t(std::string_view)>;

// An answer is a series of frames: a kind, a length and a payload.
class FrameReader {
 public:
  explicit FrameReader(OutputReader read) : read_{std::move(read)} {}

  bool operator()(std::string_view piece) {
    constexpr std::size_t header_size = 5;
    frames_ += piece;
    std::string_view rest = frames_;
    while (rest.size() >= header_size) {
      const std::size_t size = load_little_u32(&as_bytes(rest)[1]);
      if (rest.size() < header_size + size) break;
      const std::string_view payload = rest.substr(header_size, size);
      if (rest[0] == 'K' && output_.empty()) return true;
      if (rest[0] != 'D') refuse("kestreld's answer ended in {:?}", payload);
      output_ += payload;
      output_.erase(0, read_(output_));
      rest.remove_prefix(header_size + size);
    }
    frames_.erase(0, frames_.size() - rest.size());
    return false;
  }

 private:
  OutputReader read_;
  std::string frames_;
  std::string output_;
};

Query query(const std::vector<std::string>& words, OutputReader read) {
  return {json{{"words", words}, {"json", true}}.dump() + '\n', FrameReader{std::move(read)}};
}

OutputReader json_lines(std::function<void(const json&)> visit) {
  return [visit = std::move(visit)](std::string_view output) {
    const std::size_t whole = output.rfind('\n') + 1;
    for (const auto line : split(output.substr(0, whole), "\n")) visit(json::parse(line));
    return whole;
  };
}

UnixTime time_of(const json& nanoseconds) {
  return nanoseconds.is_number() ? nanoseconds.get<double>() / 1e9 - clock_step() : 0;
}

std::string in_nanoseconds(UnixTime time) {
  return fmt::format("{:.0f}", (time + clock_step()) * 1e9);
}

std::string text_of(const json& text) { return text.is_string() ? text.get<std::string>() : ""; }

std::size_t read_dump(Bytes dump, std::vector<Asn>& path, const RouteSink& sink) {
  constexpr std::size_t header_size = 12;
  Bytes rest = dump;
  while (rest.size() >= header_size) {
    path.resize(load_little_u16(&rest[2]));
    const std::size_t prefixes_at = header_size + 4 * path.size();
    const std::size_t prefixes_size = load_little_u32(&rest[8]);
    if (rest.size() < prefixes_at + prefixes_size) break;
    for (std::size_t i = 0; i < path.size(); ++i) {
      path[i] = Asn{load_little_u32(&rest[header_size + 4 * i])};
    }
    const RouterId neighbor{load_little_u32(&rest[4])};
    sink({.family = rest[0] == 4 ? Family::ipv4 : Family::ipv6,
          .neighbor = neighbor == feeder_id ? RouterId{} : neighbor,
          .path = path,
          .prefixes = rest.subspan(prefixes_at, prefixes_size)});
    rest = rest.subspan(prefixes_at + prefixes_size);
  }
  return dump.size() - rest.size();
}

class Kestrel : public Make {
 public:
  Kestrel(const Setup& setup, std::filesystem::path program, std::string name)
      : setup_{setup},
        routers_{setup.scenario.routers},
        program_{std::move(program)},
        name_{std::move(name)} {
    std::vector<std::string> words{"track", "changes", "--except"};
    for (const Prefix& prefix : setup.churning) words.push_back(to_string(prefix));
    tracking_ = query(words, [](std::string_view output) { return output.size(); });
  }

  [[nodiscard]] std::string name() const override { return name_; }
  [[nodiscard]] std::uint64_t least_memory() const override {
    return 500'000 + 8 * setup_.scenario.prefixes.size();
  }
  [[nodiscard]] std::uint64_t usual_memory() const override {
    return 2'000'000 + 21 * setup_.scenario.prefixes.size();
  }
  [[nodiscard]] bool runs_bfd_unasked() const override { return true; }
  [[nodiscard]] bool keeps_history() const override { return true; }

  [[nodiscard]] std::string config(RouterIndex router,
                                   const std::string& originations) const override {
    return kestrel_config(setup_, router, originations);
  }

  [[nodiscard]] std::string origination_line(const Origination& origination) const override {
    return fmt::format("{} {}\n", to_string(setup_.scenario.prefixes[origination.prefix]),
                       origination.communities);
  }

  [[nodiscard]] std::vector<std::string> command(RouterIndex router) const override {
    return {program_, "--config", setup_.file(router, ".conf")};
  }

  [[nodiscard]] std::optional<Query> tracking_query() const override { return tracking_; }

  [[nodiscard]] std::optional<Query> upgrade_query() const override {
    return query({"upgrade"}, [](std::string_view output) { return output.size(); });
  }

  [[nodiscard]] Query status_query(Status& status) const override {
    return query({"show", "summary"}, json_lines([&status](const json& summary) {
                   status = {
                       .routes = summary.at("routes").get<std::uint64_t>(),
                       .changes = summary.at("changes"),
                       .updates_sent = summary.at("updates_sent"),
                       .prefixes_sent = summary.at("prefixes_sent"),
                       .established = summary.at("established"),
                       .suspect = summary.value("suspect_links", 0UZ),
                       .poor = summary.value("poor_links", 0UZ),
                       .last_resort_withdrawals = summary.value("last_resort_withdrawals", 0UZ),
                       .settled = summary.at("settled"),
                       .latest_keepalive_ms = summary.at("latest_keepalive_ms"),
                       .last_change = time_of(summary.at("last_change_ns")),
                       .last_tracked_change = time_of(summary.at("last_tracked_change_ns"))};
                 }));
  }

  [[nodiscard]] std::vector<SessionStatus> read_sessions(RouterIndex router) const override {
    std::map<std::string, SessionStatus> by_name;
    ask(router, query({"show", "neighbors"}, json_lines([&](const json& neighbor) {
                        by_name[neighbor.at("name")] = session_status(neighbor);
                      })));
    std::vector<SessionStatus> sessions;
    for (const Link& link : routers_[router].links) {
      sessions.push_back(by_name[routers_[link.neighbor].name]);
    }
    return sessions;
  }

  void read_table(RouterIndex router, const RouteSink& sink) const override {
    std::vector<Asn> path;
    ask(router, query({"dump", "table"}, [&](std::string_view dump) {
          return read_dump(as_bytes(dump), path, sink);
        }));
  }

  [[nodiscard]] std::vector<Gaps> take_gaps(RouterIndex router,
                                            const std::vector<UnixTime>& borders) const override {
    std::vector<std::string> words{"track", "gaps"};
    std::ranges::transform(borders, std::back_inserter(words), in_nanoseconds);
    std::vector<Gaps> spans;
    ask(router, query(words, json_lines([&](const json& span) {
                        spans.push_back({span.at("prefix_seconds"), span.at("longest_s")});
                      })));
    return spans;
  }

  [[nodiscard]] std::vector<Departure> read_departures(RouterIndex router,
                                                       UnixTime since) const override {
    std::vector<Departure> departures;
    const auto add = [&](const json& departure) {
      const auto id = Address::parse(text_of(departure.at("id")));
      if (!id) refuse("kestreld listed {:?}", departure.dump());
      departures.push_back({RouterId{boost::endian::load_big_u32(id->bytes().data())},
                            departure.at("path"), time_of(departure.at("time_ns"))});
    };
    ask(router, query({"track", "departures", in_nanoseconds(since)}, json_lines(add)));
    return departures;
  }

 private:
  [[nodiscard]] SessionStatus session_status(const json& neighbor) const {
    const json& bfd = neighbor.at("bfd");
    const bool established = neighbor.at("state") == "established";
    return {.established = established,
            .suspect = established && neighbor.value("suspect", false),
            .lacks_bfd = bfd.is_null() ? setup_.bfd : bfd != "up",
            .established_count = neighbor.at("established_count"),
            .suspicions = neighbor.value("suspicions", 0UZ),
            .last_up = time_of(neighbor.value("last_up_ns", json{})),
            .last_down = time_of(neighbor.at("last_down_ns")),
            .last_suspect = time_of(neighbor.value("last_suspect_ns", json{})),
            .last_error = text_of(neighbor.at("last_error")),
            .suspect_reason = text_of(neighbor.value("suspect_reason", json{}))};
  }

  void ask(RouterIndex router, Query question) const {
    Call{setup_.file(router, ".sock"), std::move(question)}.finish();
  }

  const Setup& setup_;
  const std::vector<Router>& routers_;
  std::filesystem::path program_;
  std::string name_;
  std::optional<Query> tracking_;
};

}  // namespace

std::unique_ptr<Make> make_kestrel(const Setup& setup, std::filesystem::path program,
                                   std::string name) {
  return std::make_unique<Kestrel>(setup, std::move(program), std::move(name));
}

}  // namespace kestrel::lab
