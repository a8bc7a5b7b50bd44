#include "shell/config_file/load.hpp"

#include <fmt/core.h>
#include <sys/un.h>

#include "shell/config_file/fib.hpp"
#include "shell/config_file/includes.hpp"
#include "shell/config_file/neighbors.hpp"
#include "shell/config_file/originated.hpp"
#include "shell/config_file/rpki_file.hpp"
#include "shell/config_file/section.hpp"
#include "shell/config_file/source_files.hpp"
#include "shell/config_file/text_file.hpp"

namespace kestrel {
namespace config {
namespace {

constexpr std::size_t largest_file = std::size_t{64} << 20U;

constexpr auto file_keys = std::to_array<std::string_view>({
    "router",
    "neighbor",
    "originate",
    "group",
    "key",
    "policy",
    "prefix_list",
    "rpki",
    "fib",
    "flowspec",
    "metrics",
    "bmp",
    "mrt",
    "route_server",
});
constexpr auto router_keys = std::to_array<std::string_view>({
    "asn",
    "id",
    "other_asns",
    "cluster_id",
    "med",
    "listen",
    "control",
    "read_only_control",
    "include",
    "history_kib",
    "hold_time",
    "route_groups",
    "graceful_restart",
    "bfd_port",
    "originate",
    "originate_file",
    "internet_baseline",
    "drop_attributes",
});
constexpr auto rpki_keys = std::to_array<std::string_view>({"caches", "file"});
constexpr auto metrics_keys = std::to_array<std::string_view>({"listen"});
constexpr auto flowspec_keys = std::to_array<std::string_view>({"install"});
constexpr auto bmp_keys = std::to_array<std::string_view>({"collectors", "after_policy"});
constexpr auto mrt_keys = std::to_array<std::string_view>({"folder", "rotate"});

template <typename Item>
std::vector<Item> read_distinct(const Value& value, Item (*read)(const Value&)) {
  std::vector<Item> items;
  for (const Value& item : value.items()) {
    if (std::ranges::find(items, read(item)) != items.end()) {
      item.fail(excerpt(item.text()) + " is listed twice");
    }
    items.push_back(read(item));
  }
  return items;
}

Endpoint read_endpoint(const Value& value) { return value.endpoint(); }

Server read_cache(const Value& value) {
  constexpr std::uint16_t rtr_port = 323;
  return value.server(rtr_port);
}

Endpoint read_listener(const Value& value) {
  const Endpoint endpoint = value.endpoint();
  const Address& address = endpoint.address;
  if (address.family() == Family::ipv6 && (address.is_link_local() || address.is_multicast()))
    value.fail(
        "cannot listen on a link-local or multicast address; [::] takes calls to any address");
  return endpoint;
}

Endpoint read_bgp_listener(const Value& value) {
  const Endpoint endpoint = read_listener(value);
  if (const Address plain = endpoint.address.unmapped(); plain != endpoint.address)
    value.fail("write that as " + to_string(Endpoint{plain, endpoint.port}));
  return endpoint;
}

Endpoint read_metrics_listener(const Value& value, const Config& config) {
  const Endpoint metrics = read_listener(value);
  const Address own = metrics.address.unmapped();  // its IPv6 socket takes IPv4 too
  for (const auto& [address, port] : config.listen) {
    const bool overlaps = address.family() == own.family()
                              ? address == own || address.is_unspecified() || own.is_unspecified()
                              : own == Address{Family::ipv6, {}};
    if (port == metrics.port && overlaps)
      value.fail("must not share an address and port with router.listen");
  }
  return metrics;
}

std::vector<Endpoint> read_listen(const Section& router) {
  if (const auto value = router.find("listen")) return read_distinct(*value, read_bgp_listener);
  return {{Address{Family::ipv4, {}}, bgp_port}, {Address{Family::ipv6, {}}, bgp_port}};
}

template <typename Item>
std::vector<Item> read_servers(const Section& section, std::string_view key,
                               Item (*read)(const Value&)) {
  constexpr std::size_t most_servers = 8;
  const Value value = section.require(key);
  std::vector<Item> servers = read_distinct(value, read);
  if (servers.empty() || servers.size() > most_servers) {
    value.fail(fmt::format("must list 1 to {} {}", most_servers, key));
  }
  return servers;
}

std::shared_ptr<RpkiFile> read_rpki_file(const Value& value, const Config* running,
                                         std::vector<std::string>& warnings) {
  auto file = running != nullptr ? running->rpki_file : nullptr;
  if (!file || file->path() != value.path()) file = std::make_shared<RpkiFile>(value.path());
  // Another program writes it, so a daemon starts without it, as it does without a cache.
  const bool is_start = sources().to_keep != nullptr && running == nullptr;
  if (is_start || sources().to_read != nullptr) return file;
  const RpkiFile::Reading reading = file->read();
  const auto about = [&](std::string_view text) {
    return fmt::format("{}: {}", file->path().string(), text);
  };
  if (!reading.error.empty()) value.fail(about(reading.error));
  if (reading.records && !reading.records->skipped.empty())
    warnings.push_back(value.remark(about(reading.records->skipped)));
  if (reading.is_outdated) warnings.push_back(value.remark(about(RpkiFile::outdated)));
  return file;
}

void read_rpki(const Section& rpki, const Config* running, Config& config) {
  if (rpki.find("caches")) config.rpki_caches = read_servers(rpki, "caches", read_cache);
  if (const auto value = rpki.find("file"))
    config.rpki_file = read_rpki_file(*value, running, config.warnings);
  if (!config.has_rpki()) rpki.value().fail(R"(needs "caches" or "file")");
}

std::filesystem::path read_socket_path(const Value& value) {
  constexpr std::size_t longest = sizeof(sockaddr_un::sun_path) - 1;
  std::filesystem::path path = value.path();
  if (path.native().size() > longest) {
    value.fail(fmt::format("{} is longer than a socket's {} bytes", path.string(), longest));
  }
  if (const auto name = path.filename(); name.empty() || name == "." || name == "..")
    value.fail("must name a socket, and not a folder");
  return path;
}

MrtConfig read_mrt(const Section& section) {
  const Value folder = section.require("folder");
  MrtConfig mrt{folder.path()};
  if (std::error_code error; sources().to_read == nullptr && !is_directory(mrt.folder, error))
    folder.fail(mrt.folder.string() + (error ? ": " + error.message() : " is not a folder"));
  if (const auto value = section.find("rotate"))
    mrt.rotate = Seconds{value->number<std::uint32_t>(1, 86'400)};
  return mrt;
}

Config read_config(const Section& file, const Config* running) {
  const Section router = file.require("router").section(router_keys);
  Config config;
  config.asn = router.require("asn").asn();
  config.id = router.require("id").router_id();
  for (const Value& item : router.items("other_asns")) config.other_asns.push_back(item.asn());
  config.listen = read_listen(router);
  if (const auto value = router.find("cluster_id")) config.cluster_id = value->router_id();
  if (const auto value = router.find("med")) {
    config.med = static_cast<MedRule>(value->one_of(
        std::to_array<std::string_view>({"behind-reflectors", "standard", "always"})));
  }
  if (const auto value = router.find("control")) config.control = read_socket_path(*value);
  if (const auto value = router.find("read_only_control")) {
    config.read_only_control = read_socket_path(*value);
    if (config.read_only_control.lexically_normal() == config.control.lexically_normal()) {
      value->fail("must differ from control");
    }
  }
  if (const auto value = router.find("bfd_port")) config.bfd_port = value->port();
  if (const auto value = file.find("fib")) config.fib = read_fib(fib_section(*value));
  // A router that forwards is alone on its host, and has a history worth more than the memory.
  if (config.fib) config.history_bytes = std::size_t{8} << 20U;
  if (const auto value = router.find("history_kib")) {
    config.history_bytes = std::size_t{value->number<std::uint32_t>(16, 65536)} << 10U;
  }
  if (const auto value = file.find("rpki")) read_rpki(value->section(rpki_keys), running, config);
  if (const auto value = file.find("metrics")) {
    config.metrics_listen =
        read_metrics_listener(value->section(metrics_keys).require("listen"), config);
  }
  if (const auto value = file.find("bmp")) {
    const Section bmp = value->section(bmp_keys);
    config.bmp = {read_servers(bmp, "collectors", read_endpoint), bmp.flag("after_policy")};
  }
  if (const auto value = file.find("flowspec"))
    config.installs_filters = value->section(flowspec_keys).flag("install");
  if (const auto value = file.find("mrt")) config.mrt = read_mrt(value->section(mrt_keys));
  read_originated(router, running, config);
  config.originations = read_originations(file);
  config.neighbors = read_neighbors(file, router, config);
  if (config.fib) check_install(fib_section(file.require("fib")), *config.fib);
  return config;
}

}  // namespace
}  // namespace config

bool Draft::replaces(const std::filesystem::path& path) const {
  namespace fs = std::filesystem;
  return fs::weakly_canonical(fs::absolute(path)) == fs::weakly_canonical(fs::absolute(replaced));
}

std::filesystem::path Draft::name() const {
  if (replaces(file.parent_path() / replaced.filename())) return file;
  return replaced.parent_path() / ("(draft) " + file.filename().string());
}

std::expected<Config, std::string> parse_config(std::string_view text,
                                                const std::filesystem::path& path,
                                                const std::optional<Draft>& draft,
                                                const Config* running) {
  try {
    toml::table root = config::parse_toml(text, path);
    PrefixListSizes included = config::take_in_includes(root, config::largest_file, draft);
    Config read = config::read_config(config::Value{root, ""}.section(config::file_keys), running);
    read.prefix_list_sizes.merge(included);  // so an emptied file is refused as an emptied list is
    return read;
  } catch (const config::Error& error) {
    return std::unexpected{error.what()};
  }
}

std::expected<Config, std::string> load_config(const std::filesystem::path& path,
                                               const std::optional<Draft>& draft,
                                               const Config* running) {
  try {
    if (draft && draft->replaces(path)) {
      return parse_config(config::TextFile{draft->file}.read_all(config::largest_file),
                          Draft{path, draft->file}.name(), {}, running);
    }
    return parse_config(config::TextFile{path}.read_all(config::largest_file), path, draft,
                        running);
  } catch (const config::Error& error) {
    return std::unexpected{error.what()};
  }
}

std::expected<std::optional<FibConfig>, std::string> load_fib_config(
    const std::filesystem::path& path) {
  try {
    const toml::table root =
        config::parse_toml(config::TextFile{path}.read_all(config::largest_file), path);
    const toml::node* fib = root.get("fib");
    if (fib == nullptr) return std::nullopt;
    return config::read_fib(config::fib_section({*fib, "fib"}));
  } catch (const config::Error& error) {
    return std::unexpected{error.what()};
  }
}

}  // namespace kestrel
