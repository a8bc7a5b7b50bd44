#include "shell/config_file/section.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <numeric>

#include "core/base/number.hpp"
#include "shell/config_file/foreign_keys.hpp"
#include "shell/config_file/syntax.hpp"

namespace kestrel::config {
namespace {

std::size_t edit_distance(std::string_view wrong, std::string_view right) {
  std::vector<std::size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), std::size_t{0});
  for (const unsigned char letter : wrong) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t replace = diagonal + (std::tolower(letter) == right[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replace, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

std::string suggestion(std::string_view wrong, Keys known) {
  if (known.empty()) return "; none is defined";
  constexpr std::size_t longest_compared = 64;
  wrong = wrong.substr(0, longest_compared);
  const auto distance = [&](std::string_view key) { return edit_distance(wrong, key); };
  const std::string_view nearest = std::ranges::min(known, {}, distance);
  // A key that differs by more is another word, and may do the opposite.
  if (3 * distance(nearest) <= std::max(wrong.size(), nearest.size())) {
    return fmt::format("; did you mean \"{}\"?", nearest);
  }
  return fmt::format("; the choices are {}", fmt::join(known, ", "));
}

std::string Value::location() const {
  return fmt::format("{}:{}", *node_->source().path, node_->source().begin.line);
}

std::string Value::remark(std::string_view text) const {
  return fmt::format("{}: {}{}{}", location(), key_, key_.empty() ? "" : ": ", text);
}

void Value::fail(std::string_view problem) const { throw Error{remark(problem)}; }

bool Value::boolean() const {
  if (!node_->is_boolean()) fail("must be true or false, without quotes");
  return node_->as_boolean()->get();
}

std::string_view Value::text() const {
  if (!node_->is_string()) fail("must be text in quotes");
  const std::string& content = node_->as_string()->get();
  if (content.contains('\0')) fail("must not contain a NUL character");
  return content;
}

std::int64_t Value::integer(std::int64_t lowest, std::int64_t highest) const {
  const auto* whole = node_->as_integer();
  if (whole == nullptr || whole->get() < lowest || whole->get() > highest) {
    fail(fmt::format("must be a whole number from {} to {}{}", lowest, highest,
                     node_->is_string() ? ", without quotes" : ""));
  }
  return whole->get();
}

std::size_t Value::one_of(Keys words) const {
  const std::string_view word = text();
  const auto found =
      std::ranges::find_if(words, [&](auto choice) { return is_same_word(choice, word); });
  if (found == words.end()) fail("unknown value " + excerpt(word) + suggestion(word, words));
  return static_cast<std::size_t>(found - words.begin());
}

Asn Value::asn() const {
  if (node_->is_floating_point())
    fail("asdot notation is not supported; write X.Y as one number, X * 65536 + Y");
  return node_->is_string() ? parsed(parse_asn) : Asn{number<std::uint32_t>(1)};
}

RouterId Value::router_id() const {
  const auto id = Address::parse(text());
  if (!id || id->family() != Family::ipv4 || id->is_unspecified()) {
    fail(excerpt(text()) + " is not a BGP identifier: a non-zero IPv4 address such as 10.0.0.1");
  }
  return RouterId{load_big_u32(id->bytes().data())};
}

Address Value::address() const {
  const auto result = Address::parse(text().substr(0, text().find('%')));
  if (!result) {
    fail(excerpt(text()) + " is not an IP address" +
         (text().contains('/') ? "; leave the length out" : ""));
  }
  if (zone() && !result->is_link_local()) fail("only a link-local address takes %INTERFACE");
  return result->unmapped();
}

std::optional<std::string_view> Value::zone() const {
  const std::size_t mark = text().find('%');
  if (mark == std::string_view::npos) return std::nullopt;
  return text().substr(mark + 1);
}

Endpoint Value::endpoint() const {
  const auto result = Endpoint::parse(text());
  if (!result || result->port == 0) {
    fail(excerpt(text()) + " is not an address and port, such as 10.0.0.1:179 or [fd00::1]:179");
  }
  return *result;
}

Server Value::server(std::uint16_t usual_port) const {
  if (const auto address = Address::parse(text())) return {to_string(*address), usual_port};
  const std::string_view host = text().substr(0, text().find(':'));
  const auto fits_a_name = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view{"-_."}.contains(byte);
  };
  if (!std::ranges::all_of(host, fits_a_name) ||
      host.find_first_not_of("0123456789.") == std::string_view::npos) {
    return {to_string(endpoint().address), endpoint().port};
  }
  const auto port =
      host == text() ? usual_port : parse_number<std::uint16_t>(text().substr(host.size() + 1));
  if (port.value_or(0) == 0)
    fail(excerpt(text()) + " is not a host and port, such as rpki.example.net:323");
  return {std::string{host}, *port};
}

std::filesystem::path Value::path() const {
  if (text().empty()) fail("must not be empty");
  return std::filesystem::path{*node_->source().path}.parent_path() / text();
}

std::vector<Value> Value::items() const {
  if (!node_->is_array()) return {*this};
  std::vector<Value> result;
  for (const toml::node& item : *node_->as_array()) result.emplace_back(item, key_);
  return result;
}

const toml::table& Value::table() const {
  if (node_->is_array_of_tables()) fail(fmt::format("must be one table: write [{}]", key_));
  if (!node_->is_table()) fail("must be a table");
  return *node_->as_table();
}

Value Value::child(const toml::node& node, std::string_view key) const {
  return {node, key_.empty() ? std::string{key} : fmt::format("{}.{}", key_, key)};
}

std::vector<std::pair<std::string_view, Value>> Value::named_items() const {
  std::vector<std::pair<std::string_view, Value>> result;
  for (const auto& [name, node] : table()) result.emplace_back(name.str(), child(node, name.str()));
  return result;
}

Section Value::section(Keys known) const {
  for (const auto& [key, node] : table()) {
    if (std::ranges::find(known, key.str()) != known.end()) continue;
    const auto advice = advice_on_foreign_key(key.str());
    Value{node, key_}.fail("unknown key " + excerpt(key.str()) +
                           (advice ? fmt::format("; {}", *advice) : suggestion(key.str(), known)));
  }
  return Section{*this};
}

std::optional<Value> Section::find(std::string_view key) const {
  for (const Section* section = this; section != nullptr; section = section->defaults_) {
    const Value& table = section->value_;
    if (const toml::node* node = table.table().get(key)) return table.child(*node, key);
  }
  return std::nullopt;
}

Value Section::require(std::string_view key) const {
  auto found = find(key);
  if (!found) value_.fail(fmt::format("\"{}\" is required", key));
  return *std::move(found);
}

std::vector<Value> Section::items(std::string_view key) const {
  const auto found = find(key);
  return found ? found->items() : std::vector<Value>{};
}

bool Section::flag(std::string_view key, bool if_absent) const {
  const auto found = find(key);
  return found ? found->boolean() : if_absent;
}

}  // namespace kestrel::config
