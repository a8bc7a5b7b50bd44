#pragma once

#include <map>
#include <set>

#include "core/base/file_descriptor.hpp"
#include "shell/nftables/statement.hpp"

namespace kestrel::nftables {

// The table belongs to the socket that made it, and goes when that is closed.
FileDescriptor open_socket();

struct Count {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
};
using Counts = std::map<std::string, Count>;  // by the counters' names
// Any thread may call it. Throws std::system_error.
Counts read_counters();

using Object = std::pair<std::uint32_t, std::string>;  // a counter's or limit's type and name
struct Contents {
  std::vector<std::string> maps;
  std::vector<std::string> chains;
  std::set<Object> objects;
};
// Likewise.
Contents read_contents();

// Changes to the table `inet kestrel`, of which the kernel makes all or none.
class Transaction {
 public:
  struct Refusal {
    std::uint64_t tag = 0;
    int error = 0;
  };

  explicit Transaction(int socket);

  // Marks the changes that follow, for a refusal.
  void set_tag(std::uint64_t tag) { tag_ = tag; }
  void add_table();
  void flush_table();  // of its rules
  void add_forward_chain(const std::string& name);
  void add_chain(const std::string& name);
  void flush_chain(const std::string& name);
  void delete_chain(const std::string& name);
  void append(const std::string& chain, const Statement& statement);
  // From one or two addresses to a chain.
  void add_map(const std::string& name, Family family, bool has_two);
  void add_set(const std::string& name, Family family);
  void delete_map(const std::string& name);  // or a set
  void add_jump(const std::string& map, Bytes key, const std::string& chain);
  void add_member(const std::string& set, Bytes key);
  void delete_element(const std::string& map, Bytes key);
  void add_counter(const std::string& name);
  void add_limit(const std::string& name, std::uint64_t rate, bool is_of_bytes);
  void delete_object(std::uint32_t type, const std::string& name);

  // The kernel takes it as one message. Only in a user namespace is the size of that limited.
  [[nodiscard]] bool is_half_full() const { return messages_.size() > room_ / 2; }
  // It is empty afterwards. If it is too large, the last of the tagged changes are refused.
  std::vector<Refusal> commit();

 private:
  void start();
  void write(std::uint16_t type, std::uint16_t flags, const auto& object, auto build);

  int socket_;
  std::size_t room_ = 0;
  Buffer messages_;
  std::vector<std::uint64_t> tags_;  // by sequence number
  std::uint64_t tag_ = 0;
  std::vector<Refusal> excess_;
};

}  // namespace kestrel::nftables
