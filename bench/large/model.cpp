#include "model.hpp"

#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>

namespace kestrel::bench::large {
namespace {

std::uint32_t hops_in(std::uint64_t set) { return (set & 255) < 12 ? 0 : 1 + (set >> 8 & 255) % 3; }

}  // namespace

Words::Words(const std::string& file) : words_(std::filesystem::file_size(file) / 4) {
  std::ifstream{file, std::ios::binary}.read(reinterpret_cast<char*>(words_.data()),
                                             4 * std::ssize(words_));
}

std::vector<std::uint32_t> Words::take_list() {
  std::vector<std::uint32_t> list(take());
  for (std::uint32_t& word : list) word = take();
  return list;
}

std::vector<Key> Words::take_keys() {
  std::vector<Key> keys(take());
  for (Key& key : keys) {
    const std::uint32_t address = take();
    key = key_of(address, take());
  }
  return keys;
}

// An exchange has three bases in ten, each behind one to four members that Zipf's law draws.
Model::Model(const Setup& setup) : feeds_{setup.feeds} {
  std::mt19937_64 random{1};
  const auto unit = [&] { return static_cast<double>(random() >> 11) / 0x1p53; };
  for (Words words{setup.table}; !words.empty();) {
    Base base{.path = words.take_list(), .first = static_cast<std::uint32_t>(keys.size())};
    const std::vector<Key> its = words.take_keys();
    if (unit() >= setup.share * (setup.is_server() ? 0.3 : 1)) continue;
    unsigned atom_count = 0;
    for (const Key key : its) {
      const bool begins_atom = atom_count == 0 || unit() < 0.42;
      atom_count += begins_atom ? 1 : 0;
      atoms.push_back(begins_atom ? keys.size() : atoms.back());
      keys.push_back(key);
    }
    base.end = keys.size();
    base.spread = std::pow(atom_count, 0.62) - 1;
    for (std::uint64_t count = setup.is_server() ? 1 + random() % 4 : 0; count > 0; --count) {
      const auto member = std::min<std::uint32_t>(feeds_ - 1, std::pow(feeds_ + 1, unit()) - 1);
      if (std::ranges::count(base.feeds, member) == 0) base.feeds.push_back(member);
    }
    bases.push_back(base);
  }
  for (std::uint32_t feed = 0; feed < feeds_; ++feed) {
    const auto number = static_cast<std::uint32_t>(keys.size());
    bases.push_back({{64496}, {feed}, number, number + 1});
    atoms.push_back(number);
    keys.push_back(key_of(0x64400000 + (feed << 8), 24));
  }
  for (std::uint32_t number = 0; number < keys.size(); ++number) numbers[keys[number]] = number;
}

std::uint64_t Model::set_of(std::uint32_t feed, std::uint32_t base, std::uint32_t prefix) const {
  const std::uint64_t seed = mix(std::uint64_t{feed + 1} << 32 | base);
  const std::uint32_t sets = 1 + bases[base].spread * static_cast<float>(seed & 1023) / 600;
  const std::uint64_t drawn = mix(seed + atoms[prefix]);
  return mix(seed + 1 + (sets * (drawn & 1023) * (drawn >> 10 & 1023) >> 20));
}

std::size_t Model::path_length(std::uint32_t base, std::uint64_t set) const {
  return 1 + hops_in(set) + bases[base].path.size();
}

Route Model::route(std::uint32_t feed, std::uint32_t base, std::uint64_t set) const {
  Route route{.path = {first_asn + feed}};
  for (std::uint32_t hop = 0; hop < hops_in(set); ++hop)
    route.path.push_back(3000 + mix(set + hop) % 2000);
  route.path.insert(route.path.end(), bases[base].path.begin(), bases[base].path.end());
  for (std::uint64_t index = 0; index < (set >> 16 & 255) % 9; ++index)
    route.communities.push_back((1000 + feed) << 16 | (100 * index + mix(set + 9 + index) % 20));
  return route;
}

Buffer Model::table_of(Sender feed) const {
  struct Item {
    std::uint64_t order, set;
    std::uint32_t base, prefix;
  };
  std::vector<Item> items;
  for (std::uint32_t base = 0; base < bases.size(); ++base) {
    const Base& its = bases[base];
    if (!its.feeds.empty() && std::ranges::count(its.feeds, feed.session) == 0) continue;
    for (std::uint32_t prefix = its.first; prefix < its.end; ++prefix) {
      const std::uint64_t set = set_of(feed.session, base, prefix);
      items.push_back({is_closing(base) ? UINT64_MAX : mix(set) << 20 | prefix, set, base, prefix});
    }
  }
  std::ranges::sort(items, {}, &Item::order);
  Buffer out;
  std::vector<Key> gathered;
  for (const Item& item : items) {
    gathered.push_back(keys[item.prefix]);
    if (&item != &items.back() && (&item + 1)->set == item.set) continue;
    const Route its = route(feed.session, item.base, item.set);
    append_updates(out, feed, &its, gathered);
    gathered.clear();
  }
  append_end_of_rib(out, feed.is_ipv6);
  return out;
}

}  // namespace kestrel::bench::large
