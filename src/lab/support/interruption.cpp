#include "lab/support/interruption.hpp"

#include <atomic>
#include <csignal>

namespace kestrel::lab {
namespace {

std::atomic<bool>& interrupted() {
  static std::atomic<bool> flag{false};
  return flag;
}

}  // namespace

void catch_interruptions() {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted() = true; };
  action.sa_flags = SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaction(signal, &action, nullptr);
}

void throw_if_interrupted() {
  if (interrupted()) throw Interrupted{};
}

}  // namespace kestrel::lab
