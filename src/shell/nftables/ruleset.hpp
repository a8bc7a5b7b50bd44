#pragma once

#include <set>

#include "shell/nftables/transaction.hpp"

namespace kestrel::nftables {

struct Filter {
  std::uint64_t id = 0;
  flow::Action action;
  std::vector<flow::Case> cases{};  // the ruleset fills these in
};

std::string counter_name(std::uint64_t id);

// The kernel's table. Rules with the same two prefixes share a chain, which a packet finds by one
// hash for each pair of lengths in use, the longest first. That is the order of RFC 8955 §5.1, and
// a change rewrites only its own chain. The hashes that need a source are behind a *gate*, a set of
// their destinations, so that a packet for any other makes one lookup for each destination length.
class Ruleset {
 public:
  using Changes = std::map<flow::Match, std::optional<Filter>>;
  using Refusals = std::map<flow::Match, std::string>;

  // Makes the table, or throws std::runtime_error.
  Ruleset();
  // The socket owns one already, whose rules the first change replaces.
  explicit Ruleset(FileDescriptor socket) : socket_{std::move(socket)} {}

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // Leaves out the rules that cannot be enforced, and adds them to `refused`. After an exception
  // the changes are kept, and the next call tries again.
  void apply(Changes changes, Refusals& refused);

 private:
  // The rules that one hash finds. The first in this order applies first.
  struct Layer {
    enum class Destination : std::uint8_t { prefix, with_offset, none };

    Family family{};
    Destination destination{};
    unsigned destination_bits = 0;
    std::optional<unsigned> source_bits;

    [[nodiscard]] std::string name() const;
    [[nodiscard]] std::optional<std::string> gate() const;
    bool operator<(const Layer& other) const {
      return std::tie(family, destination, other.destination_bits, other.source_bits) <
             std::tie(other.family, other.destination, destination_bits, source_bits);
    }
  };
  using Place = std::pair<Layer, std::vector<std::uint8_t>>;  // with the key of the hash
  struct Chain {
    std::map<flow::Match, Filter> filters;
    // What the kernel has.
    std::string name;
    std::vector<std::string> branches;  // each before those that it jumps to
    std::set<Object> objects;
  };
  using Chains = std::map<Place, Chain>;
  using Run = std::span<const std::pair<const flow::Match, Filter>* const>;

  static Place place_of(const flow::Match& match);
  std::set<Place> start_afresh(const Contents& earlier, Transaction& transaction);
  std::vector<Transaction::Refusal> write(std::set<Place> places);
  void write_chain(Chains::iterator chain, std::set<Object>& spare, Transaction& transaction);
  void add_to_gate(const Place& place, Transaction& transaction);
  void remove_from_gate(const Place& place, Transaction& transaction);
  void write_run(Run run, const flow::Case& known, const std::string& name, Chains::iterator chain,
                 Transaction& transaction);
  static void write_filter(const flow::Match& match, const Filter& filter, const Layer& layer,
                           const std::string& chain, Transaction& transaction);
  void write_base_chain(Transaction& transaction);
  std::vector<Transaction::Refusal> commit(Transaction& transaction);

  FileDescriptor socket_;
  Chains chains_;
  std::map<Layer, std::size_t> layers_;  // with how many chains each has
  // By name, with how many chains each destination has.
  std::map<std::string, std::map<std::vector<std::uint8_t>, std::size_t>> gates_;
  std::vector<std::string> gated_chains_;
  bool has_new_layers_ = false;
  bool is_in_step_ = false;  // the kernel has what the members say
  std::uint64_t last_chain_ = 0;
};

}  // namespace kestrel::nftables
