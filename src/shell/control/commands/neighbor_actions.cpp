#include "shell/control/commands/neighbor_actions.hpp"

#include <deque>

#include "shell/control/commands/table_walk.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/log.hpp"

namespace kestrel::control {
namespace {

Neighbor& only_neighbor_in(const Router& router, Request& request) {
  Neighbor& neighbor = neighbor_in(router, request.take("NEIGHBOR"));
  request.expect_end();
  return neighbor;
}

// Logs what an operator has done, and returns the line that tells them.
std::string report(const std::string& name, std::string_view result, bool json) {
  log_line(fmt::format("neighbor {}: {} (kestrelctl)", name, result));
  return json ? json_line({{"name", name}, {"result", result}})
              : fmt::format("{}: {}\n", to_text(name), result);
}

std::string report(const Neighbor& neighbor, std::string_view result, bool json) {
  return report(neighbor.config().name, result, json);
}

// In a full range, a caller that waits after a limit gives its place to another.
bool end_wait_of_absent(Router& router, std::string_view word) {
  const std::optional<Address> address = Address::parse(word);
  return address && router.find_neighbor(word) == nullptr && router.roster().end_wait(*address);
}

std::string disable(Neighbor& neighbor, const Notification& reason, Instant now, bool json) {
  neighbor.disable(reason, now);
  const bool has_hint = !json && neighbor.config().enabled;
  return report(neighbor, "disabled", json) +
         (has_hint ? "A restart enables it again, unless the file says enabled = false.\n" : "");
}

Notification farewell(ErrorCode code, Request& request, std::string_view otherwise = {}) {
  return Notification::with_message(code, request.take_option("--message").value_or(otherwise));
}

// The steps before the last, in each of which others move while this router does not. Our other
// routers must stop sending to this one before it sends to them, or packets circle. Providers and
// peers must leave a customer's route before we withdraw it, or they lose packets.
std::deque<Linger> first_steps(const Router& router, const Neighbor& drained) {
  const auto is_internal = [](Relationship kind) { return kind == Relationship::internal; };
  const auto has_any = [&](auto is_meant) {
    return std::ranges::any_of(router.neighbors(), [&](const auto& neighbor) {
      return neighbor->is_established() && is_meant(neighbor->config().session.relationship);
    });
  };
  const Relationship relationship = drained.config().session.relationship;
  if (drained.is_draining()) return {};
  if (is_internal(relationship)) return {Linger::in_our_as};
  const bool forwards_inside = router.config().fib && has_any(is_internal);
  if (!has_trait(relationship, trait::gets_transit)) {
    return forwards_inside ? std::deque{Linger::for_our_routers} : std::deque<Linger>{};
  }
  if (forwards_inside) return {Linger::for_our_routers, Linger::here};
  // Our other routers and siblings pass the route on to theirs.
  const auto leads_upstream = [&](Relationship kind) {
    return is_provider_or_peer(kind) || is_internal(kind) || kind == Relationship::sibling;
  };
  return has_any(leads_upstream) ? std::deque{Linger::in_our_as} : std::deque<Linger>{};
}

class Drain {
 public:
  Drain(Router& router, Request& request)
      : router_{router},
        json_{request.json},
        keeps_session_{request.take_flag("--keep")},
        wait_{request.take_seconds("--wait").value_or(Seconds{5})},
        farewell_{farewell(ErrorCode::administrative_shutdown, request, "drained for maintenance")},
        neighbor_{router, only_neighbor_in(router, request)},
        slot_{neighbor_->slot()},
        session_number_{neighbor_->history().established_count} {}
  Drain(const Drain&) = delete;
  Drain& operator=(const Drain&) = delete;
  Drain(Drain&&) = delete;
  Drain& operator=(Drain&&) = delete;
  // If it is interrupted, the neighbor stays drained, and nothing lingers.
  ~Drain() {
    if (steps_.empty()) return;
    if (Neighbor* neighbor = router_.neighbor_at(slot_); neighbor != nullptr && is_ours(*neighbor))
      neighbor->set_draining(true);
  }

  Resume operator()(std::string& out, Instant now) {
    router_.set_time(now);
    const bool is_called_off = started_ != never && !is_ours(*neighbor_);
    if (is_called_off && neighbor_->session().is_enabled())
      throw CommandError{"the drain was called off by `enable`"};
    if (!neighbor_->is_established() || neighbor_->history().established_count != session_number_) {
      if (!keeps_session_) return close(out, now);
      if (!neighbor_->is_draining()) throw CommandError{"the session is not established"};
      throw CommandError{"the session has fallen; the neighbor stays drained until `enable`"};
    }
    if (started_ == never) {
      started_ = now;
      steps_ = first_steps(router_, *neighbor_);
      if (!neighbor_->is_draining()) take_step();
      drain_number_ = neighbor_->history().drains;
      out += report(*neighbor_, "draining", json_);
    }
    // An earlier drain is still in its first steps, and this one's wait begins with its last.
    // And after a graceful restart, no tag leaves until announcements begin.
    if ((steps_.empty() && neighbor_->is_lingering()) || router_.output().defers_announcements()) {
      started_ = now;
      return now + Milliseconds{5};
    }
    if (moved_at_ == never) {
      // A slow neighbor must not hold up the drain for ever.
      if (!has_news_spread() && now < started_ + Seconds{30}) return now + Milliseconds{5};
      moved_at_ = now + wait_;
    }
    if (now < moved_at_) return moved_at_;
    if (!steps_.empty()) {
      steps_.pop_front();
      take_step();
      moved_at_ = never;
      syncs_ = 0;
      return started_ = now;
    }
    if (!listing_) listing_ = walk_table(router_, {}, std::bind_front(&Drain::list, this));
    if (const Resume more = listing_(out, now)) return more;
    out += json_ ? json_line({{"no_other_route", stranded_}})
                 : fmt::format("Prefixes with no other route: {}\n", stranded_);
    return keeps_session_ ? finished : close(out, now);
  }

 private:
  [[nodiscard]] bool is_ours(const Neighbor& neighbor) const {
    return neighbor.is_draining() && neighbor.history().drains == drain_number_;
  }
  // After one sync our other routers have offered their own routes, and after a second they have
  // moved to each other's.
  bool has_news_spread() {
    if (syncs_ == 0 ? !router_.is_table_settled() : !router_.is_synced()) return false;
    if (steps_.empty() || syncs_ == 2) return true;
    router_.start_sync();
    ++syncs_;
    return false;
  }
  void take_step() { neighbor_->set_draining(true, steps_.empty() ? Linger::no : steps_.front()); }

  void list(PageId id, std::string& out) {
    const Selection selection = router_.selection();
    selection.for_each_choice(selection.known_prefixes(id), [&](const Choice& choice) {
      const auto route = choice.installed();
      if (!route || route->neighbor_slot() != neighbor_->slot()) return;
      if (route->offer().assessment().is_from_feed) return;  // no traffic follows it
      bool has_another = false;
      choice.for_each_offer([&](Route other) {
        has_another |= other.neighbor_slot() != neighbor_->slot() && other.is_accepted() &&
                       other.source().is_usable() && !other.is_made_up() &&
                       !other.assessment().is_from_feed &&
                       (route->is_served() || !other.is_served());
      });
      if (has_another) return;
      for (const unsigned place : SetBits{choice.group().prefixes}) {
        const std::string prefix = to_string(selection.prefixes().prefix(prefix_id(id, place)));
        out += json_ ? fmt::format("{{\"prefix\":\"{}\"}}\n", prefix)
                     : fmt::format("  no other route: {}\n", prefix);
        ++stranded_;
      }
    });
  }

  Resume close(std::string& out, Instant now) {
    out += disable(*neighbor_, farewell_, now, json_);
    return finished;
  }

  Router& router_;
  bool json_;
  bool keeps_session_;
  Duration wait_;
  Notification farewell_;
  NeighborRef neighbor_;
  Slot slot_;  // which a reload that renames it leaves
  std::uint64_t session_number_;
  Instant started_ = never;
  Instant moved_at_ = never;
  std::uint64_t drain_number_ = 0;
  std::deque<Linger> steps_;  // this one first
  unsigned syncs_ = 0;        // begun in this step
  Answer listing_;
  std::size_t stranded_ = 0;
};

}  // namespace

Answer enable_neighbor(Router& router, Request& request) {
  const std::string word{request.take("NEIGHBOR")};
  request.expect_end();
  if (end_wait_of_absent(router, word)) return answer_with(report(word, "enabled", request.json));
  Neighbor& neighbor = neighbor_in(router, word);
  if (!neighbor.config().enabled) {
    throw CommandError{"the file says enabled = false; change that, and reload"};
  }
  neighbor.set_draining(false);
  neighbor.enable(router.time());
  return answer_with(report(neighbor, "enabled", request.json));
}

Answer disable_neighbor(Router& router, Request& request) {
  const Notification reason = farewell(ErrorCode::administrative_shutdown, request);
  Neighbor& neighbor = only_neighbor_in(router, request);
  return answer_with(disable(neighbor, reason, router.time(), request.json));
}

Answer reset_neighbor(Router& router, Request& request) {
  const Notification reason = farewell(ErrorCode::administrative_reset, request);
  const std::string word{request.take("NEIGHBOR")};
  request.expect_end();
  if (end_wait_of_absent(router, word)) return answer_with(report(word, "reset", request.json));
  Neighbor& neighbor = neighbor_in(router, word);
  if (!neighbor.session().is_enabled()) {
    throw CommandError{"the neighbor is disabled; `enable` starts it"};
  }
  neighbor.enable(router.time());
  neighbor.session().reset(reason, router.time());
  return answer_with(report(neighbor, "reset", request.json));
}

Answer refresh_neighbor(Router& router, Request& request) {
  const bool is_outbound = request.take_flag("--out");
  Neighbor& neighbor = only_neighbor_in(router, request);
  if (!neighbor.is_established()) throw CommandError{"the session is not established"};
  if (is_outbound) {
    for (const Family family : all_families) router.resend(neighbor.slot(), family);
    return answer_with(report(neighbor, "sending it our routes again", request.json));
  }
  if (!neighbor.session().request_refresh(router.time())) {
    throw CommandError{
        "the neighbor does not support route refresh; `reset` gets its routes again"};
  }
  return answer_with(report(neighbor, "asked for its routes again", request.json));
}

Answer drain_neighbor(Router& router, Request& request) {
  return std::bind_front(&Drain::operator(), std::make_unique<Drain>(router, request));
}

}  // namespace kestrel::control
