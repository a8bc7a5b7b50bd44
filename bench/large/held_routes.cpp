#include "held_routes.hpp"

#include <stdexcept>

namespace kestrel::bench::large {
namespace {

// Without the router's own AS.
std::uint64_t hash_path(Reader segments, bool& is_of_first_feed) {
  std::uint64_t hash = 1;
  while (!segments.empty()) {
    for (unsigned count = segments.u16() & 0xff; count > 0; --count) {
      const std::uint32_t asn = segments.u32();
      if (asn != router_asn) hash = mix(hash + asn);
      is_of_first_feed |= asn == first_asn;
    }
  }
  return hash;
}

}  // namespace

HeldRoutes::HeldRoutes(const Model& model, const Setup& setup, std::uint32_t session)
    : model_{model},
      is_ipv6_{setup.ipv6},
      next_hop_{setup.kind == "transit" ? setup.address_called_by(session) : 0},
      paths_(setup.add_path ? most_paths * model.keys.size() : 0),
      held_(model.keys.size()),
      expected_(model.keys.size()) {}

void HeldRoutes::take(Bytes update) {
  Reader body{update.subspan(19)};
  enter(Reader{body.take(body.u16())}, 0);
  std::uint64_t hash = 0;
  bool is_of_first_feed = false;
  Bytes reached;
  for (Reader attributes{body.take(body.u16())}; !attributes.empty();) {
    const bool is_long = (attributes.u8() & 0x10) != 0;
    const std::uint8_t type = attributes.u8();
    Reader value{attributes.take(is_long ? attributes.u16() : attributes.u8())};
    if (type == 2) hash += hash_path(value, is_of_first_feed);
    if (type == 3 && next_hop_ != 0 && value.u32() != next_hop_)
      throw std::runtime_error{"a route has a wrong next hop"};
    while (type == 8 && !value.empty()) hash += mix(value.u32());
    if (type == 14) reached = value.rest().subspan(5 + value.rest()[3]);
    if (type == 15) enter(Reader{value.rest().subspan(3)}, 0);
  }
  enter(Reader{is_ipv6_ ? reached : body.rest()}, digest_of(hash, is_of_first_feed));
}

void HeldRoutes::enter(Reader nlri, Digest digest) {
  while (!nlri.empty()) {
    const std::uint32_t path = paths_.empty() ? 0 : nlri.u32();
    const Key key = take_key(nlri, is_ipv6_);
    const auto found = model_.numbers.find(key);
    if (is_probe(key)) continue;
    if (found == model_.numbers.end() || path >= most_paths)
      throw std::runtime_error{"an UPDATE has an unknown prefix or path"};
    const std::size_t number = found->second;
    wrong_ -= held_[number] != expected_[number] ? 1 : 0;
    const Digest old =
        paths_.empty() ? held_[number] : std::exchange(paths_[number * most_paths + path], digest);
    held_[number] += digest - old;
    wrong_ += held_[number] != expected_[number] ? 1 : 0;
    of_first_feed_ += std::ptrdiff_t{digest & 1} - (old & 1);
    if (of_first_feed_ == 0 && (old & 1) != 0) last_loss_ = Clock::now();
  }
}

void HeldRoutes::expect(std::vector<Digest> digests) {
  expected_ = std::move(digests);
  wrong_ = 0;
  for (std::size_t number = 0; number < held_.size(); ++number)
    wrong_ += held_[number] != expected_[number] ? 1 : 0;
}

void HeldRoutes::clear() {
  std::ranges::fill(paths_, 0);
  std::ranges::fill(held_, 0);
  of_first_feed_ = 0;
  expect(expected_);
}

}  // namespace kestrel::bench::large
