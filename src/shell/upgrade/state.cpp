#include "shell/upgrade/state.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "shell/io/system_error.hpp"
#include "shell/upgrade/rpki_records.hpp"

namespace kestrel::upgrade {
namespace {

// It changes only if a record comes to mean something else. A release reads all earlier versions.
constexpr unsigned version = 1;
constexpr std::string_view version_record = "kestreld state";

void write_all(int file, Bytes bytes) {
  while (!bytes.empty())
    bytes = bytes.subspan(checked(write(file, bytes.data(), bytes.size()), "writing the state"));
}

Bytes map_whole(int file, std::shared_ptr<void>& mapping) {
  struct stat status{};
  checked(fstat(file, &status), "reading the state");
  const auto size = static_cast<std::size_t>(status.st_size);
  void* start = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file, 0);
  if (start == MAP_FAILED) throw_errno("reading the state");
  mapping = {start, [size](void* pages) { munmap(pages, size); }};
  return {static_cast<const std::uint8_t*>(start), size};
}

void carry_settings(auto& archive, auto& state) {
  archive("settings", state.settings);
  archive("rpki", state.rpki);
}

void carry_shell(auto& archive, auto& state) {
  archive("program", state.program);
  archive("process name", state.process_name);
  archive("capabilities", state.capabilities);
  archive("started", state.started);
  archive("frozen at", state.frozen_at);
  archive("tracking?", state.tracking);
  archive("route protocol?", state.route_protocols);
  archive("socket", state.sockets);
  archive("bfd", state.bfd);
  archive("listener", state.listeners);
  archive("control", state.control);
  archive("read-only control", state.read_only_control);
  archive("nftables", state.nftables);
  archive("client", state.client);
  archive("json", state.answers_in_json);
  archive("new program", state.new_program);
  archive("undertaker", state.undertaker);
}

}  // namespace

std::vector<int> State::descriptors() const {
  std::vector<int> all = listeners;
  all.insert(all.end(), {control, client, new_program});
  if (read_only_control) all.push_back(*read_only_control);
  if (nftables) all.push_back(*nftables);
  for (const Socket& socket : sockets) all.push_back(socket.descriptor);
  if (!bfd) return all;
  for (const bfd::Sockets::Saved& socket : bfd->sockets) all.push_back(socket.descriptor);
  return all;
}

FileDescriptor make_state_file() {
  return FileDescriptor{checked(memfd_create("kestreld-state", MFD_CLOEXEC), "memfd_create")};
}

void write_state(int file, Router& router, const State& state) {
  write_large_parts(file, router, state);
  write_the_rest(file, state);
}

void write_large_parts(int file, Router& router, const State& state) {
  handover::Saver saver{std::bind_front(write_all, file)};
  saver(version_record, version);
  handover::save(router, saver);
  carry_settings(saver, state);
  saver.flush();
}

void write_the_rest(int file, const State& state) {
  handover::Saver saver{std::bind_front(write_all, file)};
  carry_shell(saver, state);
  saver.flush();
}

StateReader::StateReader(int file) : records_{map_whole(file, mapping_)} {
  unsigned found = 0;
  records_(version_record, found);
  if (found == 0 || found > version)
    throw handover::Error{fmt::format("it cannot read a state of version {}", found)};
  carry_shell(records_, state_);
}

void StateReader::read_settings() {
  carry_settings(records_, state_);
  if (!state_.settings.files) throw handover::Error{"the state is cut short"};
}

std::vector<std::string> StateReader::load_router(Router& router,
                                                  const handover::Progress& progress) {
  auto differing = handover::load(router, records_, Clock::now(), progress);
  records_.finish();
  return differing;
}

}  // namespace kestrel::upgrade
