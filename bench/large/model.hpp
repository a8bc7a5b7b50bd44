#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <thread>

#include "updates.hpp"

namespace kestrel::bench::large {

// Sessions are numbered: first the feeds, then the clients, and then the one that sends probes.
struct Setup {
  std::string kind;
  std::string table;
  std::uint32_t feeds = 0;
  std::uint32_t clients = 0;
  std::uint32_t checked = 0;
  std::uint32_t threads = 1;
  double share = 1;
  bool add_path = false;
  bool own_address = false;
  bool ipv6 = false;

  [[nodiscard]] bool is_server() const { return kind == "server"; }
  [[nodiscard]] std::uint32_t first_receiver() const { return is_server() ? 0 : feeds; }
  [[nodiscard]] std::uint32_t prober() const { return feeds + clients; }
  [[nodiscard]] bool receives(std::uint32_t session) const {
    return session >= first_receiver() && session < prober();
  }
  [[nodiscard]] Sender sender(std::uint32_t session) const {
    return {session, kind == "reflector", ipv6 && session != prober()};
  }
  [[nodiscard]] std::uint32_t address_called_by(std::uint32_t session) const {
    return own_address && receives(session) ? first_own_address + session : router_address;
  }

  void in_parallel(std::size_t count, const auto& work) const {
    std::vector<std::jthread> all(threads);
    for (std::size_t first = 0; first < threads; ++first) {
      all[first] = std::jthread{[&, first] {
        for (std::size_t index = first; index < count; index += threads) work(index);
      }};
    }
  }
};

// Reads the files of table.py, which are lists of 32-bit words.
class Words {
 public:
  explicit Words(const std::string& file);

  [[nodiscard]] bool empty() const { return next_ == words_.size(); }
  std::uint32_t take() { return words_.at(next_++); }
  std::vector<std::uint32_t> take_list();
  std::vector<Key> take_keys();

 private:
  std::vector<std::uint32_t> words_;
  std::size_t next_ = 0;
};

// What each feed offers. A *base* is an attribute set of the table. Its prefixes form *atoms* of
// about 2.2, which each feed sorts into *sets* in its own way.
class Model {
 public:
  struct Base {
    std::vector<std::uint32_t> path;
    std::vector<std::uint32_t> feeds;  // empty for all
    std::uint32_t first = 0;           // of its prefixes' numbers
    std::uint32_t end = 0;
    float spread = 0;
  };

  explicit Model(const Setup& setup);

  [[nodiscard]] std::uint64_t set_of(std::uint32_t feed, std::uint32_t base,
                                     std::uint32_t prefix) const;
  [[nodiscard]] std::size_t path_length(std::uint32_t base, std::uint64_t set) const;
  [[nodiscard]] Route route(std::uint32_t feed, std::uint32_t base, std::uint64_t set) const;
  // Each feed ends with a prefix that only it has.
  [[nodiscard]] bool is_closing(std::uint32_t base) const { return base + feeds_ >= bases.size(); }
  [[nodiscard]] Buffer table_of(Sender feed) const;

  std::vector<Base> bases;
  std::vector<Key> keys;             // by number
  std::vector<std::uint32_t> atoms;  // by number: the first prefix of its atom
  boost::unordered_flat_map<Key, std::uint32_t> numbers;

 private:
  std::uint32_t feeds_;
};

}  // namespace kestrel::bench::large
