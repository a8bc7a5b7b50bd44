#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "shell/config_file/load.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::sim {

// Real routers in virtual time, for stories about keys that the campaigns' model does not know.
// Router N is 10.0.0.N, and each is set up by its own file's text.
class ConfiguredRouters {
 public:
  using Number = unsigned;

  // `text` follows the first keys of [router].
  Number add(std::uint32_t asn, std::string text = {}) {
    members_.push_back({.asn = asn, .text = std::move(text)});
    return members_.size();
  }
  // Each side's keys for the other, beyond its address. `asn` is added unless it is among them.
  void connect(Number one, std::string keys, Number other, std::string other_keys) {
    wires_.push_back({one, add_neighbor(one, other, std::move(keys))});
    wires_.push_back({other, add_neighbor(other, one, std::move(other_keys))});
  }
  void sell_transit(Number provider, Number customer, const std::string& providers_keys = {},
                    const std::string& customers_keys = {}) {
    connect(provider, "relationship = 'customer'\n" + providers_keys, customer,
            "relationship = 'provider'\n" + customers_keys);
  }
  void start() {
    for (Number number = 1; number <= members_.size(); ++number) {
      at(number).host = std::make_unique<ScriptedRouter>(config_of(number));
    }
    for (End& end : wires_) end.line = at(end.router).host->call(end.neighbor);
    advance(Seconds{2});
  }
  void reload(Number number, std::string text) {
    at(number).text = std::move(text);
    (*this)[number].reconfigure(std::make_shared<const Config>(config_of(number)), now());
    advance(Seconds{2});
  }
  void advance(Duration span) {
    for (const Instant end = now() + span; now() < end;) {
      for (Member& member : members_) member.host->run();
      for (std::size_t i = 0; i < wires_.size(); ++i) carry(wires_[i], wires_[i ^ 1U]);
      for (Member& member : members_) member.host->advance(Milliseconds{10});
    }
  }

  Router& operator[](Number number) { return at(number).host->router; }
  Instant now() { return at(1).host->now; }
  std::optional<Attributes> route(Number number, std::string_view prefix) {
    const auto choice = (*this)[number].selection().find(Prefix::parse(prefix).value());
    if (!choice || !choice->installed()) return std::nullopt;
    Attributes attributes;
    choice->unpack(*choice->installed(), attributes);
    return attributes;
  }

 private:
  struct Member {
    std::uint32_t asn = 0;
    std::string text;
    std::vector<std::string> neighbors;
    std::unique_ptr<ScriptedRouter> host;
  };
  struct End {
    Number router = 0;
    std::size_t neighbor = 0;
    ConnectionId line{};
  };

  Member& at(Number number) { return members_.at(number - 1); }
  std::size_t add_neighbor(Number router, Number other, std::string keys) {
    if (!keys.contains("\nasn =")) keys = fmt::format("asn = {}\n{}", at(other).asn, keys);
    at(router).neighbors.push_back(
        fmt::format("[[neighbor]]\naddress = '10.0.0.{}'\npassive = true\n{}\n", other, keys));
    return at(router).neighbors.size() - 1;
  }
  Config config_of(Number number) {
    const Member& member = at(number);
    auto config =
        parse_config(fmt::format("[router]\nasn = {}\nid = '10.0.0.{}'\n{}\n{}", member.asn, number,
                                 member.text, fmt::join(member.neighbors, "")),
                     "story.toml");
    if (!config) throw std::invalid_argument{config.error()};
    return std::move(*config);
  }
  void carry(const End& from, const End& to) {
    const Buffer sent = std::exchange(at(from.router).host->line(from.line).sent, {});
    if (!sent.empty()) at(to.router).host->send(to.line, sent.bytes());
  }

  std::vector<Member> members_;
  std::vector<End> wires_;  // in pairs
};

}  // namespace kestrel::sim
