#pragma once

#include <filesystem>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/address.hpp"
#include "core/config/server.hpp"
#include "shell/config_file/error.hpp"
#include "shell/config_file/toml.hpp"

// Typed access to TOML, in which every complaint names the file, the line and the key.

namespace kestrel::config {

using Keys = std::span<const std::string_view>;

// `; did you mean "x"?`, or the whole list when nothing is close.
std::string suggestion(std::string_view wrong, Keys known);

class Section;

class Value {
 public:
  Value(const toml::node& node, std::string key) : node_{&node}, key_{std::move(key)} {}

  [[noreturn]] void fail(std::string_view problem) const;
  [[nodiscard]] std::string remark(std::string_view text) const;  // behind the location and key
  [[nodiscard]] std::string location() const;                     // FILE:LINE
  [[nodiscard]] const std::string& key() const { return key_; }
  [[nodiscard]] const toml::node& node() const { return *node_; }

  [[nodiscard]] bool boolean() const;
  [[nodiscard]] std::string_view text() const;
  template <typename T>
  [[nodiscard]] T number(T lowest = 0, T highest = std::numeric_limits<T>::max()) const {
    return static_cast<T>(integer(lowest, highest));
  }
  [[nodiscard]] std::size_t one_of(Keys words) const;  // the index of the word
  [[nodiscard]] Asn asn() const;
  [[nodiscard]] RouterId router_id() const;
  [[nodiscard]] Address address() const;
  [[nodiscard]] std::optional<std::string_view> zone() const;  // the "eth0" of "fe80::2%eth0"
  [[nodiscard]] Endpoint endpoint() const;
  [[nodiscard]] Server server(std::uint16_t usual_port) const;  // by name or address
  [[nodiscard]] std::uint16_t port() const { return number<std::uint16_t>(1); }
  [[nodiscard]] std::filesystem::path path() const;  // from the file's folder

  // An array's elements. Any other value stands for an array of one.
  [[nodiscard]] std::vector<Value> items() const;
  // A table whose keys are names that the operator chose.
  [[nodiscard]] std::vector<std::pair<std::string_view, Value>> named_items() const;
  // A table that may have no keys but these.
  [[nodiscard]] Section section(Keys known) const;

  // Runs `read`, and blames this value for an Error that it throws.
  template <typename Read>
  auto blaming(const Read& read) const {
    try {
      return read();
    } catch (const Error& error) {
      fail(error.what());
    }
  }
  template <typename Parse>
  auto parsed(const Parse& parse) const {
    const std::string_view source = text();
    return blaming([&] { return parse(source); });
  }

 private:
  friend class Section;

  [[nodiscard]] std::int64_t integer(std::int64_t lowest, std::int64_t highest) const;
  [[nodiscard]] const toml::table& table() const;
  [[nodiscard]] Value child(const toml::node& node, std::string_view key) const;

  const toml::node* node_;
  std::string key_;
};

class Section {
 public:
  [[nodiscard]] const Value& value() const { return value_; }
  [[nodiscard]] std::optional<Value> find(std::string_view key) const;
  [[nodiscard]] Value require(std::string_view key) const;
  [[nodiscard]] std::vector<Value> items(std::string_view key) const;  // none if absent
  [[nodiscard]] bool flag(std::string_view key, bool if_absent = false) const;

  // Keys that this section lacks now come from `defaults`, which must outlive it.
  void inherit(const Section& defaults) { defaults_ = &defaults; }

 private:
  friend class Value;
  explicit Section(Value value) : value_{std::move(value)} {}

  Value value_;
  const Section* defaults_ = nullptr;
};

// The things defined as [KIND.NAME], for other keys to refer to.
template <typename T>
class Named {
 public:
  template <typename Read>
  Named(const Section& file, std::string_view kind, const Read& read) : kind_{kind} {
    const auto table = file.find(kind);
    if (!table) return;
    for (const auto& [name, value] : table->named_items()) {
      names_.push_back(name);
      things_.push_back(read(value));
    }
  }

  [[nodiscard]] const T& at(const Value& reference) const {
    const std::string_view name = reference.text();
    const auto found = std::ranges::lower_bound(names_, name);
    if (found == names_.end() || *found != name) {
      reference.fail("no " + std::string{kind_} + " is called " + excerpt(name) +
                     suggestion(name, names_));
    }
    return things_[found - names_.begin()];
  }

 private:
  std::string_view kind_;
  std::vector<std::string_view> names_;  // sorted, as TOML tables are
  std::vector<T> things_;
};

}  // namespace kestrel::config
