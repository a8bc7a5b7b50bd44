#pragma once

#include <gmock/gmock.h>

#include <bit>
#include <cstdlib>
#include <fstream>

#include "shell/config_file/load.hpp"

namespace kestrel {

// Lines 1 to 3, and 4 to 7.
inline const std::string router = "[router]\nasn = 64500\nid = '10.0.0.1'\n";
inline const std::string customer =
    "[[neighbor]]\naddress = '10.0.0.2'\nasn = 64501\nrelationship = 'customer'\n";

inline Prefix prefix(std::string_view text) { return Prefix::parse(text).value(); }

constexpr Community community(std::uint32_t high, std::uint32_t low) {
  return std::bit_cast<Community>(high << 16U | low);
}

// A scratch folder with kestrel.toml and the files that it names.
class ConfigFiles : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(folder_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  [[nodiscard]] std::filesystem::path path(std::string_view name) const {
    return std::filesystem::path{folder_} / name;
  }
  void write(std::string_view name, std::string_view text) const {
    std::ofstream{path(name)} << text;
  }
  [[nodiscard]] Config load(std::string_view text) const {
    auto config = try_load(text);
    if (!config) throw std::runtime_error{config.error()};
    return *std::move(config);
  }
  [[nodiscard]] std::string error(std::string_view text) const {
    const auto config = try_load(text);
    return config ? "no error" : config.error();
  }

 private:
  [[nodiscard]] std::expected<Config, std::string> try_load(std::string_view text) const {
    write("kestrel.toml", text);
    return load_config(path("kestrel.toml"));
  }

  std::string folder_ = testing::TempDir() + "kestrel-config-XXXXXX";
};

}  // namespace kestrel
