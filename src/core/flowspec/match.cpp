#include "core/flowspec/match.hpp"

#include <bit>

namespace kestrel::flow {
namespace {

constexpr std::uint8_t end_of_list = 0x80;
constexpr unsigned size_shift = 4;

Bytes bytes_in(const std::string& text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

void copy_bits(Bytes from, unsigned first, unsigned count, std::uint8_t* to, unsigned place) {
  for (unsigned at = first; at < first + count; ++at, ++place) {
    if ((from[at / 8] & (0x80U >> at % 8)) != 0) to[place / 8] |= 0x80U >> place % 8;
  }
}

std::optional<Pattern> read_pattern(Family family, Reader& reader) {
  const std::uint8_t length = reader.u8();
  const std::uint8_t offset = family == Family::ipv6 ? reader.u8() : 0;
  if (length > address_bits(family) || (offset != 0 && offset >= length)) return std::nullopt;
  const Bytes bits = reader.take((length - offset + 7U) / 8);
  if (!reader.ok()) return std::nullopt;
  std::array<std::uint8_t, 16> address{};
  copy_bits(bits, 0, length - offset, address.data(), offset);
  return Pattern{{Address{family, address}, length}, offset};
}

void write_pattern(Type type, const std::optional<Pattern>& pattern, Buffer& out) {
  if (!pattern) return;
  const auto& [prefix, offset] = *pattern;
  out.u8(std::to_underlying(type));
  out.u8(static_cast<std::uint8_t>(prefix.length()));
  if (prefix.family() == Family::ipv6) out.u8(offset);
  std::array<std::uint8_t, 16> bits{};
  copy_bits(prefix.address().bytes(), offset, prefix.length() - offset, bits.data(), 0);
  out.append(Bytes{bits}.first((prefix.length() - offset + 7) / 8));
}

std::vector<Term> read_terms(Reader& reader) {
  std::vector<Term> terms;
  while (reader.ok() && (terms.empty() || (terms.back().operation & end_of_list) == 0)) {
    Term term{reader.u8()};
    for (const std::uint8_t byte : reader.take(1U << ((term.operation >> size_shift) & 3U)))
      term.value = term.value << 8 | byte;
    if (terms.empty()) term.operation &= ~Term::joined;
    terms.push_back(term);
  }
  return terms;
}

Values values_of(Term term, std::uint32_t highest) {
  if (term.value > highest) return term.has(Term::less) ? Values{{0, highest}} : Values{};
  const auto value = static_cast<std::uint32_t>(term.value);
  std::vector<Values::Span> spans;
  if (term.has(Term::less) && value > 0) spans.emplace_back(0, value - 1);
  if (term.has(Term::equal)) spans.emplace_back(value, value);
  if (term.has(Term::greater) && value < highest) spans.emplace_back(value + 1, highest);
  return Values{std::move(spans)};
}

// They differ.
bool precedes(const std::optional<Pattern>& one, const std::optional<Pattern>& other) {
  if (!one || !other) return one.has_value();
  if (one->offset != other->offset) return one->offset < other->offset;
  if (other->prefix.contains(one->prefix)) return true;
  return !one->prefix.contains(other->prefix) && one->prefix < other->prefix;
}

}  // namespace

std::uint32_t highest_of(Type type) {
  switch (type) {
    case Type::protocol:
    case Type::icmp_type:
    case Type::icmp_code:
      return 0xff;
    case Type::dscp:
      return 0x3f;
    case Type::tcp_flags:
      return 0xfff;
    case Type::fragment:
      return 0xf;
    case Type::flow_label:
      return 0xfffff;
    default:
      return 0xffff;
  }
}

// "And" binds more tightly than "or".
Values Component::values() const {
  std::vector<Values::Span> any;
  Values all;
  for (const Term term : terms) {
    if (!term.has(Term::joined)) std::ranges::copy(all.spans(), std::back_inserter(any));
    const Values own = values_of(term, highest_of(type));
    all = term.has(Term::joined) ? all & own : own;
  }
  std::ranges::copy(all.spans(), std::back_inserter(any));
  return Values{std::move(any)};
}

bool Component::matches(std::uint32_t bits) const {
  bool all = false;
  for (const Term term : terms) {
    if (all && !term.has(Term::joined)) return true;
    const std::uint64_t mask = term.value & highest_of(type);
    const bool has_them = term.has(Term::all_bits) ? (bits & mask) == mask : (bits & mask) != 0;
    all = (all || !term.has(Term::joined)) && has_them != term.has(Term::negated);
  }
  return all;
}

Match::Match(Family family, std::optional<Pattern> destination, std::optional<Pattern> source,
             std::span<const Component> components)
    : family_{family}, destination_{destination}, source_{source} {
  for (const auto& [type, terms] : components) {
    rest_ += static_cast<char>(type);
    for (const Term& term : terms) {
      const unsigned size = type == Type::flow_label ? 4 : 1 + unsigned{term.value > 0xff};
      rest_ += static_cast<char>(term.operation | std::countr_zero(size) << size_shift |
                                 (&term == &terms.back() ? end_of_list : 0));
      for (unsigned byte = size; byte-- > 0;) rest_ += static_cast<char>(term.value >> 8 * byte);
    }
  }
}

std::expected<Match, const char*> Match::decode(Family family, Bytes value) {
  if (value.empty()) return std::unexpected("it has no component");
  const Type last_known = family == Family::ipv6 ? Type::flow_label : Type::fragment;
  Match match;
  match.family_ = family;
  Bytes rest = value;
  Type earlier{};
  for (Reader reader{value}; !reader.empty();) {
    const Type type{reader.u8()};
    if (type > last_known || type == Type{}) return std::unexpected("a component is unknown");
    if (type <= std::exchange(earlier, type))
      return std::unexpected("its components are out of order");
    if (type <= Type::source) {
      auto& pattern = type == Type::source ? match.source_ : match.destination_;
      pattern = read_pattern(family, reader);
      if (!pattern) return std::unexpected("a prefix is too long or cut short");
      rest = reader.rest();
    } else if (read_terms(reader); !reader.ok()) {
      return std::unexpected("a component is cut short");
    }
  }
  match.rest_.assign(rest.begin(), rest.end());
  return match;
}

Buffer Match::encode() const {
  Buffer out;
  write_pattern(Type::destination, destination_, out);
  write_pattern(Type::source, source_, out);
  out.append(bytes_in(rest_));
  return out;
}

std::vector<Component> Match::components() const {
  std::vector<Component> all;
  for (Reader reader{bytes_in(rest_)}; !reader.empty();)
    all.push_back({Type{reader.u8()}, read_terms(reader)});
  return all;
}

// Each list of terms marks its end, so comparing all components at once compares them in turn.
bool Match::operator<(const Match& other) const {
  if (family_ != other.family_) return family_ < other.family_;
  if (destination_ != other.destination_) return precedes(destination_, other.destination_);
  if (source_ != other.source_) return precedes(source_, other.source_);
  const std::size_t common = std::min(rest_.size(), other.rest_.size());
  const int order = std::memcmp(rest_.data(), other.rest_.data(), common);
  return order != 0 ? order < 0 : rest_.size() > other.rest_.size();
}

}  // namespace kestrel::flow
