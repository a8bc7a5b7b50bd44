// Times loading and filtering by themselves, on a real list of prefixes.
//
//   policy-bench PREFIXES.txt SCRATCH_FOLDER

#include <fmt/core.h>
#include <fmt/os.h>

#include <fstream>
#include <random>

#include "core/policy/roa_table.hpp"
#include "shell/config_file/load.hpp"

namespace kestrel {
namespace {

constexpr std::size_t originated_count = 900'000;
constexpr std::size_t listed_count = 500'000;
constexpr std::size_t roa_count = 700'000;
constexpr std::size_t batch_size = 6;  // the prefixes in an average UPDATE
constexpr Asn right_origin{1000};

template <typename Work>
double milliseconds(const Work& work) {
  const Instant start = Clock::now();
  work();
  return std::chrono::duration<double, std::milli>{Clock::now() - start}.count();
}

Config timed_load(std::string_view label, const std::filesystem::path& folder,
                  std::string_view keys) {
  Config config;
  const double time = milliseconds([&] {
    config = parse_config(fmt::format("[router]\nasn = 1\nid = '1.1.1.1'\n{}", keys),
                          folder / "bench.toml")
                 .value();
  });
  if (!label.empty()) fmt::print("{:44} {:6.0f} ms\n", label, time);
  return config;
}

// Runs of `run` prefixes share their communities.
void write_originated(const std::filesystem::path& path, std::span<const Prefix> prefixes,
                      std::size_t run) {
  auto file = fmt::output_file(path.string());
  for (std::size_t i = 0; i < prefixes.size(); ++i) {
    file.print("{} {}:{}\n", to_string(prefixes[i]), 100 + (i / run / 1000), i / run % 1000);
  }
}

void write_lists(const std::filesystem::path& folder, std::span<const Prefix> prefixes) {
  auto plain = fmt::output_file((folder / "list.txt").string());
  auto json = fmt::output_file((folder / "list.json").string());
  const char* separator = R"({ "NN": [)";
  for (const Prefix& prefix : prefixes) {
    plain.print("{}\n", to_string(prefix));
    json.print("{}\n    {{ \"prefix\": \"{}\\/{}\", \"exact\": true }}", separator,
               to_string(prefix.address()), prefix.length());
    separator = ",";
  }
  json.print("\n] }}\n");
}

std::string provider(std::string_view keys) {
  return fmt::format(
      "[rpki]\ncaches = '[::1]:323'\n"
      "[[neighbor]]\naddress = '::1'\nasn = 2\nrelationship = 'provider'\n{}",
      keys);
}

void time_filter(std::string_view label, const Config& config, std::span<const Prefix> prefixes,
                 const RoaTable& roas) {
  const Filter& filter = *config.neighbors.at(0).import_filter;
  Attributes route{.path = {Asn{2}, right_origin}};
  std::vector<PrefixClass> classes(prefixes.size());
  const double time = milliseconds([&] {
    for (std::size_t i = 0; i < prefixes.size(); ++i) {
      if (i % batch_size == 0) {
        filter.prefetch(prefixes.subspan(i, std::min(batch_size, prefixes.size() - i)), &roas);
      }
      classes[i] = filter.classify(prefixes[i], route, &roas);
    }
  });
  const auto accepted = std::ranges::count_if(
      classes, [&](PrefixClass one) { return filter.apply(route, one).accepted; });
  fmt::print("{:44} {:6.0f} ns a prefix, {} accepted\n", label,
             time * 1e6 / static_cast<double>(prefixes.size()), accepted);
}

void run(const char* source, const std::filesystem::path& folder) {
  std::vector<Prefix> prefixes;
  std::ifstream input{source};
  for (std::string line; input >> line;) prefixes.push_back(Prefix::parse(line).value());
  if (prefixes.size() < originated_count) throw std::runtime_error{"needs 900,000 prefixes"};
  std::mt19937 random{1};
  const auto sample = [&](std::size_t count) {
    std::ranges::shuffle(prefixes, random);
    return std::span{prefixes}.first(count);
  };

  std::ranges::sort(prefixes);
  write_originated(folder / "own.txt", std::span{prefixes}.first(originated_count), 40);
  timed_load("originate 900,000, sorted", folder, "originate_file = 'own.txt'");
  write_originated(folder / "own.txt", sample(originated_count), 40);
  timed_load("originate 900,000, shuffled", folder, "originate_file = 'own.txt'");

  write_lists(folder, sample(listed_count));
  const std::string list = "allow_prefixes_file = 'list.txt'\n";
  const Config listed = timed_load("list of 500,000, plain, shuffled", folder, provider(list));
  timed_load("list of 500,000, JSON, shuffled", folder,
             provider("allow_prefixes_file = 'list.json'"));

  std::vector<Roa> records;
  for (const Prefix& prefix : sample(roa_count)) {
    const Asn origin = records.size() % 50 == 0 ? Asn{999} : right_origin;
    records.push_back({prefix, static_cast<std::uint8_t>(prefix.length()), origin});
  }
  std::optional<RoaTable> roas;
  fmt::print("{:44} {:6.0f} ms\n", "index 700,000 RPKI records, shuffled",
             milliseconds([&] { roas.emplace(records); }));

  const std::string baseline = "internet_baseline = true\n";
  const std::string rpki = "import = [{if.rpki = 'invalid', then = 'reject'}]\n";
  const auto all = sample(prefixes.size());
  time_filter("classify: baseline", timed_load("", folder, provider(baseline)), all, *roas);
  time_filter("classify: list", listed, all, *roas);
  time_filter("classify: RPKI", timed_load("", folder, provider(rpki)), all, *roas);
  time_filter("classify: all three", timed_load("", folder, provider(baseline + list + rpki)), all,
              *roas);
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error{"usage: policy-bench PREFIXES.txt SCRATCH_FOLDER"};
  kestrel::run(argv[1], argv[2]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
