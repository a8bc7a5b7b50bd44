#include "shell/upgrade/takeover.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "shell/control/socket/client.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/inherited_listeners.hpp"
#include "shell/io/log.hpp"

namespace kestrel::upgrade {

Takeover::Takeover(Handoff handoff)
    : handoff_{std::move(handoff)},
      safety_net_{handoff_.failure ? nullptr : std::make_unique<SafetyNet>(handoff_)},
      reader_{handoff_.state_file} {
  State& saved = state();
  if (safety_net_) {
    // If we go back at once, the two execs must not add up to one silence.
    if (Clock::now() >= handoff_.give_up_at) send_signs_of_life(saved.sockets);
    SafetyNet::enforce_deadline();
  }
  prctl(PR_SET_NAME, saved.process_name.c_str());
  if (saved.bfd && handoff_.failure) saved.bfd->has_read_no_more = false;  // the failed program has
  if (saved.bfd) bfd_ = std::make_unique<bfd::Service>(*saved.bfd);
  caretaker_.emplace(saved.sockets, saved.frozen_at);
  set_inherited_listeners(saved.listeners);
  reader_.read_settings();
}

void Takeover::load_router(Router& router, const handover::Progress& progress) {
  for (const std::string& name : reader_.load_router(router, progress))
    log_line(
        fmt::format("neighbor {}: some of its routes differ now, so all are sent again", name));
}

void Takeover::commit(const std::function<void()>& resume) {
  safety_net_.reset();
  caretaker_.reset();
  resume();
  set_inherited_listeners({});
  if (state().undertaker > 0) waitpid(state().undertaker, nullptr, 0);
  report();
  for (const int descriptor : state().descriptors()) close(descriptor);
  close(handoff_.state_file);
  close(handoff_.old_program);
}

void Takeover::report() {
  if (handoff_.failure) {
    const std::string text = describe_refusal(
        fmt::format("{} failed to take over: {}", state().program.string(), *handoff_.failure));
    log_line(text);
    control::send_last_frames(state().client, std::unexpected(text));
    return;
  }
  const double pause = std::chrono::duration<double>{Clock::now() - state().frozen_at}.count();
  log_line(fmt::format("upgraded; routing paused for {:.2f} s", pause));
  control::send_last_frames(
      state().client, state().answers_in_json
                          ? control::json_line({{"upgraded", true}, {"paused_seconds", pause}})
                          : fmt::format("Upgraded. Routing paused for {:.2f} s.\n", pause));
}

std::string describe_refusal(std::string_view reason) {
  return fmt::format("not upgraded, and the running program carries on: {}", reason);
}

}  // namespace kestrel::upgrade
