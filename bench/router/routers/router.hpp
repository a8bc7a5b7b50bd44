#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "host/process.hpp"
#include "workload/key.hpp"
#include "workload/plan.hpp"

namespace kestrel::bench {

// The job, the same for every make: take all that the feeds offer, send the best routes to the
// receivers and nothing to the feeds, wait to be dialled, and leave the kernel's table alone.
struct Setup {
  std::vector<Peer> peers;
  PerFamily<bool> families{};
  std::vector<Key> originated;
  // If not empty, feeds are filtered: by this IPv4 prefix list, by the Internet baseline, and by
  // the RPKI cache's records.
  std::vector<Key> allowed;
  // For a route server: each client's prefix list, if they have lists. Control communities are
  // then acted on, too.
  std::vector<std::vector<Key>> client_lists;
  unsigned cores = 1;

  [[nodiscard]] bool serves_routes() const { return peers.front().client; }
  [[nodiscard]] bool filters_clients() const { return !client_lists.empty(); }
  [[nodiscard]] bool filtered() const { return !allowed.empty(); }
  [[nodiscard]] Family transport() const { return bench::transport(families); }
};

// When a route server sends a client nothing although there is a route that it may have.
enum class PathHiding : std::uint8_t {
  never,
  behind_own_route,  // the search ends at a route of the client's own that the filters pass
  behind_any_route,  // it gets the best route or none
};

// How to drive one make of router. All paths are in the folder that it runs in.
class Router {
 public:
  explicit Router(const std::filesystem::path& program) : program_{absolute(program)} {}
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;
  virtual ~Router() = default;

  virtual void write_config(const Setup& setup) const = 0;
  [[nodiscard]] virtual Command start(const Setup& setup) const = 0;
  // The command that applies the new files, where SIGHUP does not.
  [[nodiscard]] virtual std::optional<Command> reload(const Setup& /*before*/,
                                                      const Setup& /*after*/) const {
    return std::nullopt;
  }
  // Lists every best route with its path, or else the offers for one prefix.
  [[nodiscard]] virtual Command show(std::optional<Key> key) const = 0;
  // Whether it also runs the inner routers that some peers dial.
  [[nodiscard]] virtual bool runs_inner_routers() const { return false; }
  [[nodiscard]] virtual PathHiding path_hiding() const { return PathHiding::never; }

 protected:
  [[nodiscard]] const std::filesystem::path& program() const { return program_; }
  [[nodiscard]] std::string beside(const char* name) const { return program_.parent_path() / name; }

 private:
  std::filesystem::path program_;
};

std::unique_ptr<Router> make_kestrel(const std::filesystem::path& program);
std::unique_ptr<Router> make_bird2(const std::filesystem::path& program);
std::unique_ptr<Router> make_bird3(const std::filesystem::path& program);
std::unique_ptr<Router> make_frr(const std::filesystem::path& program);
std::unique_ptr<Router> make_openbgpd(const std::filesystem::path& program);

// The Internet baseline, for the makes that have none built in.
inline constexpr std::array bogon_prefixes{"0.0.0.0/8",       "10.0.0.0/8",     "100.64.0.0/10",
                                           "127.0.0.0/8",     "169.254.0.0/16", "172.16.0.0/12",
                                           "192.0.2.0/24",    "192.168.0.0/16", "198.18.0.0/15",
                                           "198.51.100.0/24", "203.0.113.0/24", "224.0.0.0/3"};
inline constexpr unsigned longest_baseline_prefix = 24;
inline constexpr unsigned longest_baseline_path = 100;

}  // namespace kestrel::bench
