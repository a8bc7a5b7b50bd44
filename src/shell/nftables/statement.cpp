#include "shell/nftables/statement.hpp"

#include <netinet/in.h>

// The kernel's headers yield to the C library's only if they come later.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include "shell/nftables/library.hpp"

namespace kestrel::nftables {
namespace {

using Numbers = std::initializer_list<std::pair<std::uint16_t, std::uint32_t>>;

nftnl_expr* add(nftnl_rule* rule, const char* kind, Numbers numbers) {
  nftnl_expr* step = allocated(nftnl().expr_alloc(kind));
  nftnl().rule_add_expr(rule, step);
  for (const auto& [attribute, number] : numbers) nftnl().expr_set_u32(step, attribute, number);
  return step;
}

void set_bytes(nftnl_expr* step, std::uint16_t attribute, Bytes value) {
  nftnl().expr_set(step, attribute, value.data(), value.size());
}

void load_payload(nftnl_rule* rule, std::uint32_t header, std::uint32_t offset, std::uint32_t size,
                  std::uint32_t target) {
  add(rule, "payload",
      {{NFTNL_EXPR_PAYLOAD_BASE, header},
       {NFTNL_EXPR_PAYLOAD_OFFSET, offset},
       {NFTNL_EXPR_PAYLOAD_LEN, size},
       {NFTNL_EXPR_PAYLOAD_DREG, target}});
}

// A number as a field holds it.
class BigEndian {
 public:
  BigEndian(std::uint32_t number, const flow::Field& field) : size_{field.size} {
    store_big_u32(bytes_.data(), number);
  }
  [[nodiscard]] Bytes bytes() const { return Bytes{bytes_}.last(size_); }

 private:
  std::array<std::uint8_t, 4> bytes_{};
  std::size_t size_;
};

}  // namespace

Statement::Statement() : rule_{allocated(nftnl().rule_alloc()), nftnl().rule_free} {}

void Statement::load(const flow::Field& field) {
  using enum flow::Field::Place;
  if (field.place == protocol) {
    add(get(), "meta",
        {{NFTNL_EXPR_META_KEY, NFT_META_L4PROTO}, {NFTNL_EXPR_META_DREG, NFT_REG_1}});
  } else if (field.place == network_header || field.place == transport_header) {
    const auto header =
        field.place == network_header ? NFT_PAYLOAD_NETWORK_HEADER : NFT_PAYLOAD_TRANSPORT_HEADER;
    load_payload(get(), header, field.offset, field.size, NFT_REG_1);
  } else {
    const std::uint32_t flags = field.place == has_fragment_header ? NFT_EXTHDR_F_PRESENT : 0;
    nftnl_expr* step = add(get(), "exthdr",
                           {{NFTNL_EXPR_EXTHDR_OFFSET, field.offset},
                            {NFTNL_EXPR_EXTHDR_LEN, field.size},
                            {NFTNL_EXPR_EXTHDR_FLAGS, flags},
                            {NFTNL_EXPR_EXTHDR_DREG, NFT_REG_1}});
    set_bytes(step, NFTNL_EXPR_EXTHDR_TYPE, std::array<std::uint8_t, 1>{IPPROTO_FRAGMENT});
  }
  mask(BigEndian{field.mask, field}.bytes(), NFT_REG_1);
}

void Statement::mask(Bytes bits, std::uint32_t target) {
  if (std::ranges::count(bits, 0xff) == std::ssize(bits)) return;
  nftnl_expr* step = add(rule_.get(), "bitwise",
                         {{NFTNL_EXPR_BITWISE_SREG, target},
                          {NFTNL_EXPR_BITWISE_DREG, target},
                          {NFTNL_EXPR_BITWISE_LEN, bits.size()}});
  constexpr std::array<std::uint8_t, 16> zeros{};
  set_bytes(step, NFTNL_EXPR_BITWISE_MASK, bits);
  set_bytes(step, NFTNL_EXPR_BITWISE_XOR, Bytes{zeros}.first(bits.size()));
}

void Statement::compare(std::uint32_t operation, Bytes value) {
  set_bytes(
      add(rule_.get(), "cmp", {{NFTNL_EXPR_CMP_SREG, NFT_REG_1}, {NFTNL_EXPR_CMP_OP, operation}}),
      NFTNL_EXPR_CMP_DATA, value);
}

// The number must lie between the outer ends, and in none of the gaps. That needs no set.
Statement& Statement::test(const flow::Test& test) {
  const flow::Field& field = test.field;
  const auto& spans = test.values.spans();
  load(field);
  const BigEndian first{spans.front().first, field};
  if (spans.front().first == spans.back().last) {
    compare(NFT_CMP_EQ, first.bytes());
    return *this;
  }
  const auto range = [&](std::uint32_t operation, std::uint32_t from, std::uint32_t to) {
    nftnl_expr* step =
        add(get(), "range", {{NFTNL_EXPR_RANGE_SREG, NFT_REG_1}, {NFTNL_EXPR_RANGE_OP, operation}});
    set_bytes(step, NFTNL_EXPR_RANGE_FROM_DATA, BigEndian{from, field}.bytes());
    set_bytes(step, NFTNL_EXPR_RANGE_TO_DATA, BigEndian{to, field}.bytes());
  };
  range(NFT_RANGE_EQ, spans.front().first, spans.back().last);
  for (std::size_t at = 1; at < spans.size(); ++at)
    range(NFT_RANGE_NEQ, spans[at - 1].last + 1, spans[at].first - 1);
  return *this;
}

Statement& Statement::test_family(Family family) {
  add(get(), "meta", {{NFTNL_EXPR_META_KEY, NFT_META_NFPROTO}, {NFTNL_EXPR_META_DREG, NFT_REG_1}});
  const std::uint8_t protocol = family == Family::ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6;
  compare(NFT_CMP_EQ, {&protocol, 1});
  return *this;
}

void Statement::load_address(flow::Type which, Family family, unsigned first_bit, unsigned end_bit,
                             std::uint32_t target) {
  const std::uint32_t size = address_size(family);
  const std::uint32_t source_at = family == Family::ipv4 ? 12 : 8;
  load_payload(get(), NFT_PAYLOAD_NETWORK_HEADER,
               which == flow::Type::source ? source_at : source_at + size, size, target);
  std::array<std::uint8_t, 16> bits{};
  for (unsigned at = first_bit; at < end_bit; ++at) bits.at(at / 8) |= 0x80U >> at % 8;
  mask(Bytes{bits}.first(size), target);
}

Statement& Statement::test_address(flow::Type which, const flow::Pattern& pattern) {
  load_address(which, pattern.prefix.family(), pattern.offset, pattern.prefix.length(), NFT_REG_1);
  compare(NFT_CMP_EQ, pattern.prefix.address().bytes());
  return *this;
}

Statement& Statement::test_destination(const std::string& set, Family family, unsigned bits) {
  load_address(flow::Type::destination, family, 0, bits, NFT_REG_1);
  nftnl().expr_set_str(add(get(), "lookup", {{NFTNL_EXPR_LOOKUP_SREG, NFT_REG_1}}),
                       NFTNL_EXPR_LOOKUP_SET, set.c_str());
  return *this;
}

Statement& Statement::dispatch(const std::string& map, Family family, unsigned destination_bits,
                               std::optional<unsigned> source_bits) {
  load_address(flow::Type::destination, family, 0, destination_bits, NFT_REG_1);
  if (source_bits) {
    load_address(flow::Type::source, family, 0, *source_bits,
                 family == Family::ipv4 ? NFT_REG32_01 : NFT_REG_2);
  }
  nftnl_expr* step =
      add(get(), "lookup",
          {{NFTNL_EXPR_LOOKUP_SREG, NFT_REG_1}, {NFTNL_EXPR_LOOKUP_DREG, NFT_REG_VERDICT}});
  nftnl().expr_set_str(step, NFTNL_EXPR_LOOKUP_SET, map.c_str());
  return *this;
}

Statement& Statement::use(std::uint32_t object_type, const std::string& name) {
  nftnl().expr_set_str(add(get(), "objref", {{NFTNL_EXPR_OBJREF_IMM_TYPE, object_type}}),
                       NFTNL_EXPR_OBJREF_IMM_NAME, name.c_str());
  return *this;
}

Statement& Statement::decide(std::uint32_t verdict) {
  add(get(), "immediate",
      {{NFTNL_EXPR_IMM_DREG, NFT_REG_VERDICT}, {NFTNL_EXPR_IMM_VERDICT, verdict}});
  return *this;
}

Statement& Statement::jump(const std::string& chain) {
  nftnl_expr* step = add(get(), "immediate",
                         {{NFTNL_EXPR_IMM_DREG, NFT_REG_VERDICT},
                          {NFTNL_EXPR_IMM_VERDICT, static_cast<std::uint32_t>(NFT_JUMP)}});
  nftnl().expr_set_str(step, NFTNL_EXPR_IMM_CHAIN, chain.c_str());
  return *this;
}

}  // namespace kestrel::nftables
