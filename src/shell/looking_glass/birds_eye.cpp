#include "shell/looking_glass/birds_eye.hpp"

#include <fmt/format.h>

#include "core/base/number.hpp"
#include "shell/looking_glass/bird_records.hpp"
#include "shell/looking_glass/target.hpp"

namespace kestrel::glass {
namespace {

constexpr Api birds_eye_api = Api::birds_eye;

[[noreturn]] void refuse_page() {
  throw HttpError{HttpStatus::not_found, "There is no such page. Try /api/status."};
}

std::uint32_t number_in(std::string_view text) {
  const auto number = parse_number<std::uint32_t>(text);
  if (!number) throw HttpError{HttpStatus::bad_request, "A community's fields are numbers."};
  return *number;
}

Prefix prefix_in(std::string_view text) {
  if (const auto address = Address::parse(text)) return Prefix::host(*address);
  const auto prefix = Prefix::parse(text);
  if (!prefix) throw HttpError{HttpStatus::bad_request, "That is neither a prefix nor an address."};
  return *prefix;
}

// One answer. A `kind` of listing is "table", "protocol" or "export", and `name` says which.
class Reply {
 public:
  Reply(DaemonView& daemon, std::size_t most_routes, const Write& write)
      : daemon_{daemon}, sessions_{daemon.sessions()}, most_routes_{most_routes}, write_{write} {}

  void answer(Target& target) {
    const auto word = std::bind_front(&Target::argument, &target);
    if (target.matches("status")) {
      send("status", status_of(*sessions_, birds_eye_api));
    } else if (target.matches("protocols/bgp")) {
      send("protocols", protocols_of(*sessions_, birds_eye_api));
    } else if (target.matches("protocol/*")) {
      send("protocol", protocol_of(*sessions_, session_meant_by(word(0)), birds_eye_api));
    } else if (target.matches("symbols")) {
      send("symbols", {{"protocol", neighbor_names()}, {"routing table", table_names}});
    } else if (target.matches("symbols/protocols")) {
      send("symbols", neighbor_names());
    } else if (target.matches("symbols/tables")) {
      send("symbols", table_names);
    } else if (target.matches("routes/*/*")) {
      send_listings({listing(word(0), word(1))});
    } else if (target.matches("routes/count/*/*")) {
      send("count", {{"routes", count(listing(word(0), word(1)), SIZE_MAX)}});
    } else if (target.matches("routes/lc-zwild/protocol/*/*/*")) {
      std::vector<Words> listings;
      for (const std::string& name : neighbors_meant_by(word(0)))
        listings.push_back(with_community(name, number_in(word(1)), number_in(word(2))));
      send_listings(listings);
    } else if (target.matches("route/*")) {
      look_up(prefix_in(word(0)), "table", "master");
    } else if (target.matches("route/*/*/*")) {
      look_up(prefix_in(word(0)), word(1), word(2));
    } else {
      refuse_page();
    }
  }

 private:
  [[nodiscard]] Words neighbor_names() const {
    Words names;
    for (const auto& [name, id] : sessions_->ids) names.push_back(id);
    return names;
  }

  // IXP Manager makes up names such as pb_0012_as64501, from a key of its database and the AS.
  [[nodiscard]] Words neighbors_meant_by(const std::string& asked) const {
    if (!asked.starts_with("pb_") || sessions_->neighbors.contains(asked)) return {asked};
    Words names;
    for (const auto& [name, neighbor] : sessions_->neighbors) {
      if (asked.ends_with("_as" + neighbor.at("asn").dump())) names.push_back(name);
    }
    return names.empty() ? Words{asked} : names;
  }

  // Such a name does not say which of a member's sessions it means, so one that is down must show.
  [[nodiscard]] const Json& session_meant_by(const std::string& asked) const {
    const auto is_up = [this](const std::string& name) {
      return sessions_->neighbor(name).at("state") == "established";
    };
    return sessions_->neighbor(std::ranges::min(neighbors_meant_by(asked), {}, is_up));
  }

  [[nodiscard]] Words listing(std::string_view kind, const std::string& name) const {
    if (kind == "table") return in_table(name, {"show", "offers", "--accepted"});
    if (kind == "protocol") return {"show", "offers", "--neighbor", sessions_->known(name)};
    if (kind == "export") return {"show", "advertised", sessions_->known(name)};
    refuse_page();
  }

  [[nodiscard]] Words with_community(const std::string& name, std::uint32_t global,
                                     std::uint32_t function) const {
    Words routes = listing("protocol", name);
    if (sessions_->summary.at("asn") == global && function == reason_function) {
      routes.emplace_back("--rejected");
    } else {
      routes.insert(routes.end(), {"--community", fmt::format("{}:{}:*", global, function)});
    }
    return routes;
  }

  [[nodiscard]] std::size_t count(const Words& routes, std::size_t most) const {
    std::size_t lines = 0;
    daemon_.for_each_line(routes, [&](std::string_view) {
      if (++lines > most) throw HttpError{HttpStatus::forbidden, "There are too many routes."};
    });
    return lines;
  }

  // The lines for exactly that prefix.
  [[nodiscard]] Words lines_for(const std::string& prefix, std::string_view kind,
                                const std::string& name) const {
    Words lines;
    daemon_.for_each_line({"show", "route", prefix}, [&](std::string_view line) {
      const Json offer = Json::parse(line);
      if (kind == "protocol" ? offer.at("name") == sessions_->known(name)
                             : !offer.contains("reason_code"))
        lines.emplace_back(line);
    });
    if (kind != "export" || std::exchange(lines, {}).empty()) return lines;
    daemon_.for_each_line({"show", "advertised", sessions_->known(name), "--within", prefix},
                          [&](std::string_view line) {
                            if (line.contains('"' + prefix + '"')) lines.emplace_back(line);
                          });
    return lines;
  }

  // From 0 to that of the address's installed route. Each try waits for a turn of the daemon.
  [[nodiscard]] unsigned lengths_in_use(const Address& address) const {
    unsigned lengths = 0;
    daemon_.for_each_line({"show", "route", to_string(address)}, [&](std::string_view line) {
      lengths = prefix_in(Json::parse(line).at("prefix").get<std::string>()).length() + 1;
    });
    return lengths;
  }

  // The longest match.
  void look_up(const Prefix& prefix, std::string_view kind, const std::string& name) {
    std::ignore = listing(kind, name);       // which checks both
    unsigned lengths = prefix.length() + 1;  // that are left to try
    if (kind != "protocol") lengths = std::min(lengths, lengths_in_use(prefix.address()));
    if (kind == "table" && name == table_names[prefix.family() == Family::ipv4 ? 2 : 1])
      lengths = 0;
    Words lines;
    while (lines.empty() && lengths > 0)
      lines = lines_for(to_string(Prefix{prefix.address(), --lengths}), kind, name);
    send_routes([&](const Write& add) { std::ranges::for_each(lines, add); });
  }

  void send_listings(const std::vector<Words>& listings) {
    std::size_t room = most_routes_;
    for (const Words& routes : listings) room -= count(routes, room);
    send_routes([&](const Write& add) {
      for (const Words& routes : listings) daemon_.for_each_line(routes, add);
    });
  }

  void send_routes(const std::function<void(const Write& add)>& produce_lines) {
    write_(opening("routes") + '[');
    RouteWriter routes{*sessions_, birds_eye_api, write_};
    produce_lines([&](std::string_view line) { routes.add(line); });
    write_("]}");
  }

  void send(std::string_view key, const Json& value) { write_(opening(key) + value.dump() + '}'); }

  [[nodiscard]] std::string opening(std::string_view key) const {
    return fmt::format(R"({{"api":{{"version":"{}","from_cache":false,"max_routes":{}}},"{}":)",
                       KESTREL_VERSION, most_routes_, key);
  }

  const DaemonView& daemon_;
  std::shared_ptr<const Sessions> sessions_;
  std::size_t most_routes_;
  const Write& write_;
};

}  // namespace

void answer_as_birds_eye(DaemonView& daemon, std::size_t most_routes, std::string_view path,
                         const Write& write) {
  Target target{path, /*is_plus_a_space=*/true};
  Reply{daemon, most_routes, write}.answer(target);
}

}  // namespace kestrel::glass
