#include <fmt/format.h>

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "lab/generate/parts.hpp"
#include "lab/scenario/prefix_hash.hpp"

namespace kestrel::lab {
namespace {

struct LengthShare {
  unsigned length;
  unsigned per_mille;
};

// The mix of a full Internet table of January 2024.
constexpr auto ipv4_lengths = std::to_array<LengthShare>({{12, 1},
                                                          {13, 1},
                                                          {14, 1},
                                                          {15, 2},
                                                          {16, 15},
                                                          {17, 9},
                                                          {18, 15},
                                                          {19, 28},
                                                          {20, 47},
                                                          {21, 56},
                                                          {22, 120},
                                                          {23, 107},
                                                          {24, 597},
                                                          {28, 1}});
constexpr auto ipv6_lengths = std::to_array<LengthShare>({{29, 27},
                                                          {32, 141},
                                                          {33, 25},
                                                          {34, 25},
                                                          {36, 37},
                                                          {40, 84},
                                                          {44, 90},
                                                          {45, 25},
                                                          {46, 35},
                                                          {47, 40},
                                                          {48, 471}});
constexpr unsigned largest_set = 2600;  // as in a real table of 2015

unsigned pick_length(std::span<const LengthShare> shares, Random& random) {
  unsigned point = random.below(1000);
  for (const auto& share : shares) {
    if (point < share.per_mille) return share.length;
    point -= share.per_mille;
  }
  return shares.back().length;
}

// Keeps clear of the blocks with a special purpose.
Prefix random_prefix(Family family, Random& random) {
  constexpr auto special = std::to_array<std::uint8_t>({10, 100, 127, 169, 172, 192, 198, 203});
  std::array<std::uint8_t, 8> bytes{};
  boost::endian::store_big_u64(bytes.data(), random.bits());
  if (family == Family::ipv6) {
    bytes[0] = static_cast<std::uint8_t>(0x24 + 2 * random.below(5));
    return {Address{family, bytes}, pick_length(ipv6_lengths, random)};
  }
  while (bytes[0] == 0 || bytes[0] >= 224 || std::ranges::count(special, bytes[0]) > 0) {
    bytes[0] = static_cast<std::uint8_t>(random.bits());
  }
  return {Address{family, bytes}, pick_length(ipv4_lengths, random)};
}

// The exponent that gives a Pareto distribution, cut off at largest_set, the wanted mean.
double pareto_exponent(double mean) {
  double low = 0.01;
  double high = 30;
  while (high - low > 1e-4) {
    const double exponent = (low + high) / 2;
    double actual = 0;
    for (unsigned size = 1; size <= largest_set; ++size) actual += std::pow(size, -exponent);
    (actual > mean ? low : high) = exponent;
  }
  return high;
}

class PrefixWriter {
 public:
  PrefixWriter(const Recipe& recipe, Random& random, const Scenario& topology)
      : recipe_{recipe},
        random_{random},
        members_{topology.members},
        exponent_{pareto_exponent(recipe.set_size)} {}

  std::string write() {
    const auto counts = share_out(recipe_.prefixes, members_.size(), random_);
    for (MemberIndex member = 0; member < members_.size(); ++member) {
      for (std::size_t left = counts[member]; left > 0;) {
        const std::size_t size = std::min(left, pick_set_size());
        add_set(member, size);
        left -= size;
      }
    }
    random_.shuffle(lines_);
    return fmt::format("{}", fmt::join(lines_, ""));
  }

 private:
  std::size_t pick_set_size() {
    const double size =
        recipe_.heavy_tail
            ? std::min<double>(std::pow(1 - random_.fraction(), -1 / exponent_), largest_set)
            : 1 + (recipe_.set_size - 1) * (0.5 + random_.fraction()) + random_.fraction();
    return static_cast<std::size_t>(size);
  }

  // The first community makes the set unique. A real table's sets carry a few more.
  std::string pick_communities() {
    ++sets_;
    std::string text = fmt::format("{}:{}", 1 + sets_ / 65536, sets_ % 65536);
    for (unsigned extra = recipe_.heavy_tail ? random_.zipf(8) : 0; extra > 0; --extra) {
      const unsigned value = random_.zipf(1000);
      text += fmt::format(" {}:{}", 1000 + extra, value);
    }
    return text;
  }

  void add_set(MemberIndex member, std::size_t size) {
    const Family family = random_.chance(recipe_.ipv6_share) ? Family::ipv6 : Family::ipv4;
    const std::string communities = pick_communities();
    while (size > 0) {
      const Prefix prefix = random_prefix(family, random_);
      if (!used_.insert(prefix).second) continue;
      --size;
      add_line(prefix, member, communities);
      if (random_.chance(recipe_.multi_origin_share)) {
        const MemberIndex second = random_.below(members_.size());
        if (second != member) add_line(prefix, second, communities);
      }
    }
  }

  void add_line(const Prefix& prefix, MemberIndex member, std::string_view communities) {
    lines_.push_back(fmt::format("{} {} {}\n", to_string(prefix),
                                 std::to_underlying(members_[member].asn), communities));
  }

  const Recipe& recipe_;
  Random& random_;
  const std::vector<Member>& members_;
  double exponent_;
  std::size_t sets_ = 0;
  boost::unordered_flat_set<Prefix, PrefixHash> used_;
  std::vector<std::string> lines_;
};

}  // namespace

std::vector<std::size_t> share_out(std::size_t prefixes, std::size_t members, Random& random) {
  const std::size_t tenth = members >= 10 ? prefixes / 10 : 0;
  const std::size_t others = tenth > 0 ? members - 1 : members;
  const std::size_t each = prefixes - tenth >= others ? 1 : 0;
  std::vector<std::size_t> counts(others, each);
  for (std::size_t given = tenth + each * others; given < prefixes;) {
    // Leaving out the first ranks keeps every other member below that tenth in a large exchange.
    const std::size_t rank = random.zipf(others + 2);
    if (rank < 2) continue;
    ++counts[rank - 2];
    ++given;
  }
  random.shuffle(counts);
  if (tenth > 0) counts.push_back(tenth);
  return counts;
}

std::string generate_prefixes(const Recipe& recipe, Random& random, const Scenario& topology) {
  return PrefixWriter{recipe, random, topology}.write();
}

}  // namespace kestrel::lab
