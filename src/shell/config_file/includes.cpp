#include "shell/config_file/includes.hpp"

#include <fmt/core.h>
#include <fnmatch.h>

#include <set>

#include "shell/config_file/prefix_lists.hpp"
#include "shell/config_file/section.hpp"
#include "shell/config_file/source_files.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel::config {
namespace {

namespace fs = std::filesystem;

constexpr auto included_keys =
    std::to_array<std::string_view>({"neighbor", "group", "key", "policy", "prefix_list"});

// A missing folder is an error, since taking it for an empty one would remove its neighbors.
std::set<fs::path> files_named_by(const Value& value) {
  const fs::path path = value.path();
  const std::string pattern = path.filename();
  if (pattern.find_first_of("*?[") == std::string::npos) return {path};
  const fs::path folder = path.has_parent_path() ? path.parent_path() : ".";
  std::set<fs::path> files;
  const auto consider = [&](const fs::path& file) {
    if (fnmatch(pattern.c_str(), file.filename().c_str(), FNM_PERIOD) == 0) files.insert(file);
  };
  if (const SourceFiles* kept = sources().to_read) {
    for (const auto& [file, text] : kept->texts) {
      if (file.parent_path() == folder) consider(file);
    }
    return files;
  }
  std::error_code error;
  for (fs::directory_iterator entry{folder, error}; !error && entry != fs::directory_iterator{};
       entry.increment(error)) {
    consider(entry->path());
  }
  if (error) value.fail(fmt::format("cannot list {}: {}", folder.string(), error.message()));
  return files;
}

void move_into(toml::table& table, std::string_view key, toml::node& node) {
  node.visit([&](auto& typed) { table.insert(key, std::move(typed)); });
}

void add_neighbors(toml::node& known, toml::node& more) {
  for (const toml::node* list : {&known, &more}) {
    if (!list->is_array())
      Value{*list, "neighbor"}.fail("with include, write each as [[neighbor]]");
  }
  for (toml::node& neighbor : *more.as_array()) {
    neighbor.visit([&](auto& typed) { known.as_array()->push_back(std::move(typed)); });
  }
}

void add_named(std::string_view kind, toml::node& known, toml::node& more) {
  std::ignore = Value{known, std::string{kind}}.named_items();  // it must be a table
  for (const auto& [name, value] : Value{more, std::string{kind}}.named_items()) {
    if (const toml::node* first = known.as_table()->get(name)) {
      value.fail("is already defined at " + Value{*first, ""}.location());
    }
    move_into(*known.as_table(), name, *more.as_table()->get(name));
  }
}

// Returns how many neighbors, groups, policies and lists it had.
std::size_t merge(toml::table& root, toml::table included) {
  std::size_t count = 0;
  for (auto&& [key, node] : included) {
    if (std::ranges::count(included_keys, key.str()) == 0) {
      Value{node, std::string{key.str()}}.fail(
          "an included file may define only neighbors, groups, keys, policies and prefix lists");
    }
    if (const toml::array* list = node.as_array()) count += list->size();
    if (const toml::table* named = node.as_table()) count += named->size();
    toml::node* known = root.get(key.str());
    if (known == nullptr) {
      move_into(root, key.str(), node);
    } else if (key.str() == "neighbor") {
      add_neighbors(*known, node);
    } else {
      add_named(key.str(), *known, node);
    }
  }
  return count;
}

}  // namespace

PrefixListSizes take_in_includes(toml::table& root, std::size_t room,
                                 const std::optional<Draft>& draft) {
  const toml::node* include = root["router"]["include"].node();
  std::set<fs::path> seen;
  PrefixListSizes sizes;
  for (const Value& item :
       include != nullptr ? Value{*include, "router.include"}.items() : std::vector<Value>{}) {
    for (const fs::path& path : files_named_by(item)) {
      if (!seen.insert(path.lexically_normal()).second || (draft && draft->replaces(path)))
        continue;
      const std::string text = item.blaming([&] { return TextFile{path}.read_all(room); });
      room -= std::min(room, text.size());
      sizes["the included file " + list_key(path)] = merge(root, parse_toml(text, path));
    }
  }
  if (draft) merge(root, parse_toml(TextFile{draft->file}.read_all(room), draft->name()));
  return sizes;
}

}  // namespace kestrel::config
