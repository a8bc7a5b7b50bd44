// An announcement lasts as long as it was asked to, and no longer.
#include <set>

#include "model/command.hpp"
#include "planted/planted_bug.hpp"

namespace history {
namespace {

class PlantedLeaseBug : public PlantedBug {
 protected:
  explicit PlantedLeaseBug(const char* campaign = "small/exchange") : PlantedBug{campaign} {
    pick_an_unused_prefix();
  }

  // The campaign's own commands could explain what is planted.
  void pick_an_unused_prefix() {
    std::set<PrefixId> commanded;
    for (const Event* event : record.by_router[culprit]) {
      if (event->kind == Kind::commanded) commanded.insert(read_command(*event).prefix);
    }
    for (const PrefixId id : scenario.anycast) {
      if (!commanded.contains(id) && scenario.prefixes.nlri(id).family == Family::ipv4) prefix = id;
    }
    if (prefix == 0) throw std::runtime_error("the router was told about every prefix");
  }

  void tell(Command command, Millis time, bool succeeds = true, Nanos later = 0) {
    command.prefix = prefix;
    command.communities = {"7:7"};
    forgery.add({.kind = Kind::commanded, .subject = culprit}, time, payload_of(command), later);
    forgery.add({.kind = Kind::answered, .subject = culprit, .value = succeeds ? 1 : 0}, time, {},
                later);
  }

  void show_it_in_the_last_table() {
    alter_table(culprit, TableKind::final,
                [&](Table& table) { table.push_back({0, {}, {prefix}}); });
  }

  void announce_and_withdraw_after_a_second(int lease_seconds) {
    tell({.lease_seconds = lease_seconds}, to_customer.time - 1'000);
    forgery.say(before(to_customer, 999), {.announced = {prefix},
                                           .path = {to_customer.link.own_asn},
                                           .communities = {parse_community("7:7")}});
    forgery.say(to_customer, {.withdrawn = {prefix}});
  }

  PrefixId prefix = 0;
  Millis asked = static_cast<Millis>(last_table(culprit)->value);
};

TEST_F(PlantedLeaseBug, AnnouncementIgnored) {
  tell({}, asked - grace - 100);
  expect_caught({Rule::command_ignored, Rule::wrong_final_table});
}

TEST_F(PlantedLeaseBug, CommandFails) {
  tell({.withdraws = true}, asked, false);
  expect_caught({Rule::command_ignored});
}

TEST_F(PlantedLeaseBug, LeaseEndsASecondEarly) {
  announce_and_withdraw_after_a_second(2);
  expect_caught({Rule::command_ignored});
}

TEST_F(PlantedLeaseBug, NoneIfItEndsOnTime) {
  announce_and_withdraw_after_a_second(1);
  expect_held({Rule::command_ignored, Rule::not_installed, Rule::forbidden_export});
}

TEST_F(PlantedLeaseBug, RenewalIgnored) {
  announce_and_withdraw_after_a_second(1);
  tell({.lease_seconds = 2}, to_customer.time - 500);
  expect_caught({Rule::command_ignored});
}

TEST_F(PlantedLeaseBug, LeaseEndsJustTooLate) {
  tell({.lease_seconds = 1}, asked - grace - 1'100);
  show_it_in_the_last_table();
  expect_caught({Rule::announcement_outlasts});
}

TEST_F(PlantedLeaseBug, NoneIfItEndsJustInTime) {
  tell({.lease_seconds = 1}, asked - grace - 900);
  show_it_in_the_last_table();
  expect_held({Rule::announcement_outlasts, Rule::command_ignored});
}

TEST_F(PlantedLeaseBug, WithdrawalIgnored) {
  tell({}, asked - grace - 200);
  tell({.withdraws = true}, asked - grace - 100);
  show_it_in_the_last_table();
  expect_caught({Rule::announcement_outlasts});
}

TEST_F(PlantedLeaseBug, AnnouncementOutlivesARestart) {
  tell({}, asked - 30);
  forgery.add({.kind = Kind::killed, .subject = culprit}, asked - 20);
  forgery.add({.kind = Kind::started, .subject = culprit}, asked - 10);
  show_it_in_the_last_table();
  expect_caught({Rule::announcement_outlasts, Rule::route_from_before_crash});
}

// A round's first command can share a millisecond with the last table of the checkpoint before it.
class PlantedCommandAtAKernelTable : public PlantedLeaseBug {
 protected:
  PlantedCommandAtAKernelTable() : PlantedLeaseBug{"small/kernel"} {}

  void tell_a_nanosecond_from_the_table(Command command, bool is_after) {
    tell(std::move(command), read, true, is_after ? 1 : -1);
  }

  void read_the_kernel(bool has_own_route) {
    alter_table(culprit, TableKind::kernel, [&](Table& table) {
      if (!has_own_route) return;
      for (TableGroup& group : table) std::erase(group.prefixes, prefix);
      table.push_back({nowhere, {}, {prefix}});
    });
  }

  Millis read = last_table(culprit, TableKind::kernel)->millis() + 1;  // once it is altered
};

TEST_F(PlantedCommandAtAKernelTable, NoneIfItIsAnnouncedJustAfter) {
  read_the_kernel(false);
  tell_a_nanosecond_from_the_table({}, true);
  expect_held({Rule::wrong_kernel_table});
}

TEST_F(PlantedCommandAtAKernelTable, AnnouncedJustBeforeAndMissing) {
  read_the_kernel(false);
  tell_a_nanosecond_from_the_table({}, false);
  expect_caught({Rule::wrong_kernel_table});
}

TEST_F(PlantedCommandAtAKernelTable, NoneIfItIsWithdrawnJustAfter) {
  tell({}, read - 1);
  read_the_kernel(true);
  tell_a_nanosecond_from_the_table({.withdraws = true}, true);
  expect_held({Rule::wrong_kernel_table});
}

TEST_F(PlantedCommandAtAKernelTable, WithdrawnJustBeforeAndStillThere) {
  tell({}, read - 1);
  read_the_kernel(true);
  tell_a_nanosecond_from_the_table({.withdraws = true}, false);
  expect_caught({Rule::wrong_kernel_table});
}

}  // namespace
}  // namespace history
