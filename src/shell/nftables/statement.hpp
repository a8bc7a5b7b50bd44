#pragma once

#include <memory>

#include "core/flowspec/packet_tests.hpp"

struct nftnl_rule;

namespace kestrel::nftables {

// One rule of nftables, built from numbers. A packet goes on only while it passes each step.
class Statement {
 public:
  Statement();

  Statement& test(const flow::Test& test);
  Statement& test_family(Family family);
  Statement& test_address(flow::Type which, const flow::Pattern& pattern);
  // The set must have the leading bits of the destination.
  Statement& test_destination(const std::string& set, Family family, unsigned bits);
  // Jumps to the chain that the map has for the leading bits of the destination and the source.
  Statement& dispatch(const std::string& map, Family family, unsigned destination_bits,
                      std::optional<unsigned> source_bits);
  // A counter counts the packet, and a limit passes only those that exceed it.
  Statement& use(std::uint32_t object_type, const std::string& name);
  Statement& decide(std::uint32_t verdict);
  Statement& jump(const std::string& chain);

  [[nodiscard]] nftnl_rule* get() const { return rule_.get(); }

 private:
  void load(const flow::Field& field);
  void load_address(flow::Type which, Family family, unsigned first_bit, unsigned end_bit,
                    std::uint32_t target);
  void mask(Bytes bits, std::uint32_t target);
  void compare(std::uint32_t operation, Bytes value);

  std::unique_ptr<nftnl_rule, void (*)(const nftnl_rule*)> rule_;
};

}  // namespace kestrel::nftables
