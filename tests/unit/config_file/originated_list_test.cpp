#include "shell/config_file/originated_list.hpp"

#include <fmt/format.h>

#include <random>

#include "unit/config_file/config_files.hpp"

namespace kestrel {
namespace {

// Edits a list at random. Prefixes repeat, now and then with other communities, and so do
// stretches.
class EditedList : public ConfigFiles, public testing::WithParamInterface<unsigned> {
 protected:
  std::size_t below(std::size_t end) { return random_() % end; }

  std::string line(std::size_t number) {
    const std::size_t group = number % 50;
    std::string text = number % 7 == 0 ? fmt::format("2001:db8:{:x}::/48", number)
                                       : fmt::format("10.{}.{}.0/24", number / 256, number % 256);
    if (group == 0) return text;
    return below(2) == 0 ? fmt::format("{} 1:{} 1:2:{}", text, group / 5, group)
                         : fmt::format("{} 1:2:{} 1:{} # or so", text, group, group / 5);
  }

  void add(std::size_t count) {
    const auto at = static_cast<std::ptrdiff_t>(below(lines_.size() + 1));
    for (; count > 0; --count) lines_.insert(lines_.begin() + at, line(below(12'000)));
  }

  void edit() {
    const std::size_t first = below(lines_.size() + 1);
    const std::size_t most = std::to_array<std::size_t>({1, 3, 3, 200, 200, 3000})[below(6)];
    const auto begin = lines_.begin() + static_cast<std::ptrdiff_t>(first);
    const auto end = begin + static_cast<std::ptrdiff_t>(std::min(lines_.size() - first, most));
    const std::size_t kind = below(7);
    if (kind < 2) lines_.erase(begin, end);
    if (kind == 2) add(most);
    if (kind == 3) std::ranges::copy(std::vector(begin, end), std::back_inserter(lines_));
    if (kind == 4) std::rotate(lines_.begin(), begin, lines_.end());
    if (kind == 5) inline_ = below(2) == 0 ? "" : fmt::format("'{}'", line(below(200) * 50));
    if (kind == 6 && begin != end)
      *begin = below(4) == 0 ? "oops" : fmt::format("{} 9:{}", line(below(200) * 50), below(3));
  }

  std::expected<Config, std::string> read(const Config* running) {
    write("own", fmt::format("{}", fmt::join(lines_, "\n")));
    write("kestrel.toml",
          fmt::format("{}originate = [{}]\noriginate_file = 'own'", router, inline_));
    return load_config(path("kestrel.toml"), {}, running);
  }

  std::mt19937 random_{GetParam()};
  std::vector<std::string> lines_;
  std::string inline_;
};

TEST_P(EditedList, IsReadAsIfAfresh) {
  add(4000);
  Config running = read(nullptr).value();
  for (int round = 0; round < 40; ++round) {
    const auto before = std::pair{lines_, inline_};
    for (std::size_t edits = below(4); edits > 0; --edits) edit();
    const auto expected = read(nullptr);
    auto found = read(&running);
    ASSERT_EQ(found ? "" : found.error(), expected ? "" : expected.error());
    if (!found) {
      std::tie(lines_, inline_) = before;
      continue;
    }
    running = *std::move(found);
    ASSERT_TRUE(running.originated == expected->originated) << "round " << round;
    ASSERT_TRUE(running.originated_lines->repeats == expected->originated_lines->repeats);
    ASSERT_EQ(running.originate_file_size, expected->originate_file_size);
    ASSERT_EQ(running.warnings, expected->warnings);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EditedList, testing::Range(1U, 7U));

}  // namespace
}  // namespace kestrel
