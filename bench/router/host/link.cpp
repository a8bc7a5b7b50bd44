#include "host/link.hpp"

#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <filesystem>

#include "host/process.hpp"
#include "lab/namespaces/namespaces.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bench {
namespace {

// The routers keep sockets under /run, where they would meet those of the machine's own.
void hide_run_folder() {
  checked(unshare(CLONE_NEWNS), "cannot make a mount namespace");
  checked(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "cannot make mounts private");
  checked(mount("tmpfs", "/run", "tmpfs", 0, "mode=755"), "cannot mount /run");
  std::filesystem::create_directory("/run/openbgpd");
}

FileDescriptor enter_new_network() {
  namespaces::enter_new_network();
  return FileDescriptor{namespaces::open_present_network()};
}

void configure(const std::string& commands) {
  const char* script = R"(printf '%s\n' "$0" | PATH=$PATH:/sbin ip -batch -)";
  Process{{"sh", "-c", script, commands}, "/dev/stderr"}.finish();
}

void allow_many_sockets() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = std::min<rlim_t>(files.rlim_max, 8192);
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

Link::Link() {
  // Root stays itself, since OpenBGPD must change to a user that a new namespace would not have.
  if (geteuid() != 0) namespaces::become_root();
  hide_run_folder();
  allow_many_sockets();
  divide_cores();
  router_namespace_ = enter_new_network();
  const FileDescriptor neighbor_namespace = enter_new_network();
  // With one hardware address at both ends, a thousand neighbors need no ARP table.
  const std::string up = "link set lo up\nlink set wire address 02:00:00:00:00:01 arp off up\n";
  configure(fmt::format(
      "link add wire mtu 65000 type veth peer name wire mtu 65000 netns /proc/{}/fd/{}\n{}"
      "address add {}/8 dev wire\naddress add {}/64 dev wire nodad\n"
      "route add local 10.1.0.0/16 dev lo\nroute add local fd00::1:0/112 dev lo",
      getpid(), router_namespace_.get(), up, cache_host.text(Family::ipv4),
      cache_host.text(Family::ipv6)));
  enter_router_side();
  configure(
      fmt::format("{}address add {}/8 dev wire\naddress add {}/64 dev wire nodad\n"
                  "route add local 10.2.0.0/16 dev lo",
                  up, router_host.text(Family::ipv4), router_host.text(Family::ipv6)));
  namespaces::enter_network(neighbor_namespace.get());
  checked(sched_setaffinity(0, sizeof(cpu_set_t), &neighbor_cores_), "sched_setaffinity");
}

void Link::divide_cores() {
  checked(sched_getaffinity(0, sizeof(cpu_set_t), &neighbor_cores_), "sched_getaffinity");
  const unsigned half = neighbor_cores() / 2;
  for (int core = CPU_SETSIZE - 1; router_cores() < half; --core) {
    if (CPU_ISSET(core, &neighbor_cores_) == 0) continue;
    CPU_CLR(core, &neighbor_cores_);
    CPU_SET(core, &router_cores_);
  }
  if (half == 0) router_cores_ = neighbor_cores_;
}

void Link::enter_router_side() const {
  namespaces::enter_network(router_namespace_.get());
  checked(sched_setaffinity(0, sizeof(cpu_set_t), &router_cores_), "sched_setaffinity");
}

FileDescriptor listen_on(Host host, std::uint16_t port) {
  FileDescriptor listener{checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  const SocketAddress address{{host.address(Family::ipv4), port}};
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  checked(bind(listener.get(), address.get(), address.size), "bind");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

}  // namespace kestrel::bench
