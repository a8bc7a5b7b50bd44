#include "shell/kestreld/next_hop_file.hpp"

#include <fmt/format.h>

#include <fstream>

#include "shell/config_file/error.hpp"
#include "shell/config_file/text_file.hpp"
#include "shell/io/log.hpp"

namespace kestrel {

NextHopFile::NextHopFile(EventLoop& loop, KernelTable& table, const Config& config)
    : table_{table},
      path_{std::filesystem::path{config.control} += ".next-hops"},
      timer_{loop, [this] { save(); }} {}

void NextHopFile::load() try {
  if (std::error_code error; !std::filesystem::exists(path_, error)) return;
  config::TextFile{path_}.for_each_line([this](std::string_view line) {
    const std::optional<Address> hop = Address::parse(line);
    if (!hop) throw config::Error{"not an IP address"};
    table_.remember_routed(*hop);
  });
  saved_ = table_.resolver().routed_hops();
} catch (const config::Error& error) {
  log_line(fmt::format("kernel: lost next hops may take the default route: {}", error.what()));
}

void NextHopFile::follow_table() {
  if (revision_ != table_.resolver().revision() && !std::exchange(is_due_, true))
    timer_.set(Clock::now() + Milliseconds{100});
}

void NextHopFile::save() {
  is_due_ = false;
  revision_ = table_.resolver().revision();
  std::set<Address> hops = table_.resolver().routed_hops();
  if (hops == saved_) return;
  const std::filesystem::path draft = std::filesystem::path{path_} += ".new";
  std::ofstream file{draft};
  for (const Address& hop : hops) file << to_string(hop) << '\n';
  file.close();
  if (file && std::rename(draft.c_str(), path_.c_str()) == 0) {
    saved_ = std::move(hops);
  } else if (!std::exchange(has_failed_, true)) {
    log_line(fmt::format("kernel: cannot write {}: {}", path_.string(),
                         std::generic_category().message(errno)));
  }
}

}  // namespace kestrel
