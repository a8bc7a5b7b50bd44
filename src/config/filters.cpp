#include "config/filters.hpp"

#include <boost/container_hash/hash.hpp>

#include "config/syntax.hpp"
#include "config/text_file.hpp"

namespace kestrel::config {
namespace {

struct AllowList final : Filter {
  bool depends_on_prefix() const override { return true; }
  bool uses_rpki() const override { return false; }
  PrefixClass classify(const Prefix& prefix, const Attributes&, const RoaTable*) const override {
    return PrefixClass{std::ranges::binary_search(prefixes, prefix)};
  }
  Verdict apply(Attributes&, PrefixClass listed) const override {
    return listed == PrefixClass{1} ? Verdict{} : Verdict{false, "not in allow_prefixes_file"};
  }
  std::uint64_t fingerprint() const override { return hash; }

  std::vector<Prefix> prefixes;
  std::size_t hash = 1;
};

}  // namespace

void FilterReader::read(const Section& section, NeighborConfig& neighbor) {
  const auto file = section.find("allow_prefixes_file");
  if (!file) return;
  auto list = std::make_shared<AllowList>();
  TextFile{file->path()}.for_each_line([&](std::string_view line) {
    list->prefixes.push_back(parse_prefix(line));
    boost::hash_combine(list->hash, line);
  });
  std::ranges::sort(list->prefixes);
  neighbor.import_filter = list;
}

}  // namespace kestrel::config
