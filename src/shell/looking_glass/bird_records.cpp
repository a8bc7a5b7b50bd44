#include "shell/looking_glass/bird_records.hpp"

#include <fmt/chrono.h>

namespace kestrel::glass {
namespace {

constexpr int bird_preference = 100;  // of every BGP route

std::string time_text(std::int64_t unix_ns, Api api) {
  const std::tm time = fmt::gmtime(static_cast<std::time_t>(unix_ns / 1'000'000'000));
  return api == Api::birds_eye ? fmt::format("{:%FT%T}+00:00", time)
                               : fmt::format("{:%F %T}", time);
}

std::int64_t unix_ns_in(Seconds from_now) {
  return (std::chrono::system_clock::now().time_since_epoch() + from_now) /
         std::chrono::nanoseconds{1};
}

std::int64_t latest(std::initializer_list<std::int64_t> times) { return std::max(times); }

std::string bgp_state(std::string state) {
  if (state == "restarting") return "Active";  // BIRD has only the states of RFC 4271
  state[0] = static_cast<char>(std::toupper(state[0]));
  if (state.starts_with("Open")) state[4] = static_cast<char>(std::toupper(state[4]));
  return state;
}

std::string_view text_or(const Json& value, std::string_view otherwise) {
  return value.is_string() ? std::string_view{value.get_ref<const std::string&>()} : otherwise;
}

const Json& member_or_null(const Json& object, const char* key) {
  static const Json null;
  const auto found = object.find(key);
  return found == object.end() ? null : *found;
}

// The members of an AS_SET are in line.
void append_path(const Json& path, std::string& list) {
  for (const Json& element : path) {
    if (element.is_array()) {
      append_path(element, list);
    } else {
      fmt::format_to(std::back_inserter(list), R"({}"{}")", list.empty() ? "" : ",",
                     element.get<std::uint32_t>());
    }
  }
}

// "1:2" becomes [1,2].
void append_community(std::string_view community, std::string& list) {
  list += list.empty() ? "[" : ",[";
  std::ranges::replace_copy(community, std::back_inserter(list), ':', ',');
  list += ']';
}

// Three strings, as BIRD has it: ["rt","1","2"], ["ro","1","2"], or "generic" and the two halves.
void append_extended_community(std::string_view community, std::string& list) {
  const auto append = [&](std::string_view kind, std::string_view high, std::string_view low) {
    fmt::format_to(std::back_inserter(list), R"({}["{}","{}","{}"])", list.empty() ? "" : ",", kind,
                   high, low);
  };
  if (community.starts_with("0x")) {
    const std::uint64_t value = std::stoull(std::string{community}, nullptr, 16);
    append("generic", fmt::format("{:#x}", value >> 32),
           fmt::format("{:#x}", static_cast<std::uint32_t>(value)));
    return;
  }
  const std::string_view parts = community.substr(community.find(':') + 1);
  const std::size_t colon = parts.find(':');
  append(community.starts_with("rt:") ? "rt" : "ro", parts.substr(0, colon),
         parts.substr(colon + 1));
}

std::string protocol_name(const Sessions& sessions, const std::string& name) {
  const auto id = sessions.ids.find(name);
  return id != sessions.ids.end() ? id->second : name;
}

}  // namespace

Words in_table(std::string_view table, Words listing) {
  if (std::ranges::count(table_names, table) == 0)
    throw HttpError{HttpStatus::not_found, "The tables are master, master4 and master6."};
  if (table != table_names[0])
    listing.insert(listing.end(), {"--family", table == table_names[1] ? "ipv4" : "ipv6"});
  return listing;
}

std::string time_in(Seconds from_now) { return time_text(unix_ns_in(from_now), Api::birds_eye); }

Json status_of(const Sessions& sessions, Api api) {
  const Json& summary = sessions.summary;
  const std::int64_t started = summary.at("started_ns");
  return {
      {"version", "Kestrel " KESTREL_VERSION},
      {"router_id", summary.at("id")},
      {api == Api::birds_eye ? "server_time" : "current_server", time_text(unix_ns_in({}), api)},
      {"last_reboot", time_text(started, api)},
      {"last_reconfig", time_text(latest({started, summary.at("last_reload_ns")}), api)},
      {"message", "Kestrel is running"}};
}

Json protocol_of(const Sessions& sessions, const Json& neighbor, Api api) {
  const std::string state = bgp_state(neighbor.at("state"));
  const std::string address = neighbor.at("address");
  const std::string description = neighbor.at("description");
  const std::uint64_t received = neighbor.at("received");
  const std::uint64_t accepted = neighbor.at("accepted");
  const std::string since =
      time_text(latest({sessions.summary.at("started_ns"), neighbor.at("last_up_ns"),
                        neighbor.at("last_down_ns")}),
                api);
  // IXP Manager has BIRD import every route, and mark those that it will not pass on.
  const Json routes{{"imported", api == Api::birds_eye ? received : accepted},
                    {"filtered", received - accepted},
                    {"exported", neighbor.at("advertised")}};
  Json protocol{{"protocol", protocol_name(sessions, neighbor.at("name"))},
                {"bird_protocol", "BGP"},
                {"table", table_names[address.contains(':') ? 2 : 1]},
                {"state", neighbor.at("enabled") == true ? "start" : "down"},
                {"state_changed", since},
                {"since", since},
                {"connection", state},
                {"bgp_state", state},
                {"description", neighbor.at(description.empty() ? "name" : "description")},
                {"neighbor_address", address},
                {"neighbor_as", neighbor.at("asn").is_null() ? Json(0) : neighbor.at("asn")},
                {"preference", bird_preference},
                {"import_limit", neighbor.at("max_prefixes")},
                {"route_limit_at", received},
                {"routes", routes}};
  if (state == "Established") {
    const unsigned hold_time = neighbor.at("hold_time");
    const auto local = Endpoint::parse(text_or(neighbor.at("local"), ""));
    protocol.update({{"state", "up"},
                     {"neighbor_id", neighbor.at("id")},
                     {"source_address", to_string(local.value_or(Endpoint{}).address)},
                     {"hold_timer", hold_time},
                     {"keepalive", hold_time / 3}});
  } else {
    protocol["last_error"] = neighbor.at("last_error");
  }
  return protocol;
}

Json protocols_of(const Sessions& sessions, Api api) {
  Json protocols = Json::object();
  for (const auto& [name, neighbor] : sessions.neighbors)
    protocols[protocol_name(sessions, name)] = protocol_of(sessions, neighbor, api);
  return protocols;
}

void RouteWriter::add(std::string_view line) {
  constexpr std::string_view lead = R"({"prefix":")";
  if (!line.starts_with(lead)) throw std::runtime_error{"a route must begin with its prefix"};
  if (line.contains(R"("pending":"withdrawal")")) return;  // its route is no longer known
  const std::size_t end = line.find('"', lead.size());
  if (line.substr(end) != line_tail_) {
    translate(Json::parse(line));
    line_tail_ = line.substr(end);
  }
  write_(count_++ == 0 ? R"({"network":")" : R"(,{"network":")");
  write_(line.substr(lead.size(), end - lead.size()));
  write_(element_tail_);
}

void RouteWriter::translate(const Json& route) {
  const std::string from{text_or(route.at("neighbor"), "")};
  const auto at_address = sessions_.names.find(from);
  const std::string name{text_or(member_or_null(route, "name"), at_address != sessions_.names.end()
                                                                    ? at_address->second
                                                                    : "local")};
  // Only an installed route's last change is known. No route is older than its session.
  const auto sender = sessions_.neighbors.find(name);
  const std::int64_t age =
      latest({route.value("changed_ns", std::int64_t{0}), sessions_.summary.at("started_ns"),
              sender == sessions_.neighbors.end() ? Json(0) : sender->second.at("last_up_ns")});
  std::string path;
  append_path(route.at("as_path"), path);
  std::string communities;
  for (const Json& community : member_or_null(route, "communities"))
    append_community(text_or(community, ""), communities);
  // A neighbor must not be able to make its route look rejected.
  const std::string reasons =
      fmt::format("{}:{}:", sessions_.summary.at("asn").get<std::uint32_t>(), reason_function);
  std::string large;
  for (const Json& community : member_or_null(route, "large_communities")) {
    if (!text_or(community, "").starts_with(reasons))
      append_community(text_or(community, ""), large);
  }
  if (route.contains("reason_community"))
    append_community(text_or(route["reason_community"], ""), large);
  std::string extended;
  for (const Json& community : member_or_null(route, "extended_communities"))
    append_extended_community(text_or(community, ""), extended);
  std::string_view origin = "Incomplete";
  if (text_or(route.at("origin"), "") == "igp") origin = "IGP";
  if (text_or(route.at("origin"), "") == "egp") origin = "EGP";

  element_tail_.clear();
  const auto out = std::back_inserter(element_tail_);
  fmt::format_to(out,
                 R"(","gateway":"{0}","interface":"","from_protocol":{1},"learnt_from":"{2}",)"
                 R"("age":"{3}","primary":{4},"metric":{5},"type":["BGP","univ"],"bgp":{{)"
                 R"("origin":"{6}","as_path":[{7}],"next_hop":"{0}","communities":[{8}],)"
                 R"("large_communities":[{9}])",
                 text_or(route.at("next_hop"), ""), Json(protocol_name(sessions_, name)).dump(),
                 from, time_text(age, api_), route.value("best", true), bird_preference, origin,
                 path, communities, large);
  if (!extended.empty()) fmt::format_to(out, R"(,"ext_communities":[{}])", extended);
  for (const auto& [ours, theirs] :
       {std::pair{"preference", "local_pref"}, {"med", "med"}, {"otc", "otc"}}) {
    if (route.contains(ours))
      fmt::format_to(out, R"(,"{}":"{}")", theirs, route[ours].get<std::uint32_t>());
  }
  element_tail_ += '}';
  if (route.contains("reason_code"))
    fmt::format_to(out, R"(,"reason_code":{})", route["reason_code"].dump());
  element_tail_ += '}';
}

}  // namespace kestrel::glass
