#pragma once

#include "shell/upgrade/caretaker.hpp"
#include "shell/upgrade/handoff.hpp"

namespace kestrel::upgrade {

// A program's first steps after the exec, whether it is the new one or the old one again. BFD and
// keepalives run from its construction on. Until commit(), the daemon must use only copies of the
// state's descriptors, read no session, write none, and leave the kernel's routes alone. No caller
// may catch an exception before then: see SafetyNet.
class Takeover {
 public:
  explicit Takeover(Handoff handoff);

  [[nodiscard]] State& state() { return reader_.state(); }
  // The new program has failed, so there is none left to go back to.
  [[nodiscard]] bool is_last_resort() const { return handoff_.failure.has_value(); }
  void load_router(Router& router, const handover::Progress& progress);
  // Null if there was no BFD.
  std::unique_ptr<bfd::Service> take_bfd() { return std::move(bfd_); }
  // There is no way back once `resume` is called. Afterwards it answers the operator.
  void commit(const std::function<void()>& resume);

 private:
  void report();

  Handoff handoff_;
  std::unique_ptr<SafetyNet> safety_net_;
  StateReader reader_;
  std::unique_ptr<bfd::Service> bfd_;
  std::optional<Caretaker> caretaker_;
};

// For the operator.
std::string describe_refusal(std::string_view reason);

}  // namespace kestrel::upgrade
