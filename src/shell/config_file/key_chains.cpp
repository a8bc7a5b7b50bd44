#include "shell/config_file/key_chains.hpp"

#include <fmt/core.h>

#include "shell/config_file/password.hpp"

namespace kestrel::config {
namespace {

constexpr auto tcp_key_keys = std::to_array<std::string_view>(
    {"id", "send_id", "receive_id", "algorithm", "secret_file", "preferred"});
constexpr auto algorithm_names = std::to_array<std::string_view>(
    {"hmac-sha256", "hmac-sha1", "aes-128-cmac", "hmac-sha256-128"});

std::uint8_t read_key_id(const Section& key, std::string_view direction) {
  const auto both = key.find("id");
  const auto own = key.find(direction);
  if (both && own) own->fail("cannot be given together with \"id\"");
  if (!both && !own) key.value().fail(R"(needs "id", or both "send_id" and "receive_id")");
  return (both ? *both : *own).number<std::uint8_t>();
}

TcpKey read_tcp_key(const Section& key) {
  return {
      .send_id = read_key_id(key, "send_id"),
      .receive_id = read_key_id(key, "receive_id"),
      .algorithm = static_cast<TcpKey::Algorithm>(key.require("algorithm").one_of(algorithm_names)),
      .secret = read_secret_file(key.require("secret_file"))};
}

}  // namespace

KeyChain read_key_chain(const Value& tables) {
  if (!tables.node().is_array_of_tables())
    tables.fail("write each key as [[key.NAME]], where NAME is what a neighbor has in \"keys\"");
  const std::vector<Value> sources = tables.items();
  if (sources.size() > most_keys_in_a_chain)
    sources[most_keys_in_a_chain].fail(fmt::format("more than {} keys", most_keys_in_a_chain));
  KeyChain chain;
  std::optional<std::size_t> preferred;
  for (const Value& source : sources) {
    const Section section = source.section(tcp_key_keys);
    const TcpKey key = read_tcp_key(section);
    for (std::size_t i = 0; i < chain.size(); ++i) {
      if (chain[i].shares_an_id_with(key))
        source.fail(fmt::format("the key at {} has the same id", sources[i].location()));
    }
    if (section.flag("preferred")) {
      if (preferred) {
        section.require("preferred")
            .fail(fmt::format("the key at {} is preferred too", sources[*preferred].location()));
      }
      preferred = chain.size();
    }
    chain.push_back(key);
  }
  std::swap(chain.front(), chain[preferred.value_or(0)]);
  return chain;
}

}  // namespace kestrel::config
