#include "shell/control/commands/watch.hpp"

#include "shell/control/commands/offer_news.hpp"
#include "shell/control/commands/route_filter.hpp"
#include "shell/control/commands/routes.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/unix_time.hpp"
#include "shell/monitor/changed_prefixes.hpp"
#include "shell/monitor/subscriber.hpp"

namespace kestrel::control {
namespace {

constexpr std::size_t most_session_news = 1 << 20;  // bytes; sessions' events cannot collapse

std::string time_of_day(Instant instant) {
  const auto milliseconds = unix_time(instant) / Milliseconds{1};
  return fmt::format("{:02}:{:02}:{:02}.{:03}Z", milliseconds / 3'600'000 % 24,
                     milliseconds / 60'000 % 60, milliseconds / 1000 % 60, milliseconds % 1000);
}

class Watcher : private monitor::Subscriber {
 public:
  Watcher(Router& router, Request& request)
      : Subscriber{router, request.wake},
        router_{router},
        json_{request.json},
        wants_offers_{request.take_flag("--offers")},
        wants_routes_{!wants_offers_ && !request.take_flag("--sessions")},
        printer_{json_},
        session_news_{json_ ? "{\"event\":\"watching\"}\n" : "Watching. Ctrl-C ends it.\n"} {
    if (const auto word = request.take_option("--within")) within_ = prefix_in(*word);
    request.expect_end();
  }

  Resume tell(std::string& out, Instant now) {
    if (has_fallen_behind())
      throw CommandError{"the watch fell too far behind, and missed changes"};
    out += std::exchange(session_news_, {});
    if (router_.has_dead_routes()) return now;
    while (!changed_.empty()) {
      if (out.size() >= bytes_in_a_slice) return now;
      tell_routes(changed_.take(), now, out);
    }
    while (!offers_.empty()) {
      if (out.size() >= bytes_in_a_slice) return now;
      offers_.tell_next(printer_, lead("offer", now), lead("offer_withdrawn", now), out);
    }
    caught_up();
    return never;
  }

 private:
  void neighbor_up(const Neighbor& neighbor) override { note_session(neighbor, "up", ""); }
  void neighbor_down(const Neighbor& neighbor) override {
    note_session(neighbor, "down", neighbor.session().last_error());
  }
  void link_judged(const Neighbor& neighbor) override {
    const bool is_suspect = neighbor.is_suspect();
    note_session(neighbor, is_suspect ? "suspect" : "usable",
                 is_suspect ? neighbor.suspect_reason() : "");
  }
  void route_changed(const RouteChange& change) override {
    if (!wants_routes_) return;
    const PrefixGroup wanted = wanted_of(change.group);
    if (wanted.prefixes == 0) return;
    mark(changed_, wanted);
    if (has_fallen_behind() && !changed_.empty()) changed_ = {};  // a stalled client lingers
    have_news();
  }
  [[nodiscard]] bool follows_offers() const override { return wants_offers_; }
  void offer_changed(const OfferChange& change) override {
    if (change.source == local_slot || change.before == change.after) return;
    const PrefixGroup wanted = wanted_of(change.group);
    if (wanted.prefixes == 0) return;
    has_fallen_behind() ? offers_.clear() : mark(offers_.of(change.source), wanted);
    have_news();
  }
  [[nodiscard]] PrefixMask unreported(PageId page) const override {
    return changed_.in_page(page) | offers_.in_page(page);
  }

  [[nodiscard]] PrefixGroup wanted_of(PrefixGroup group) const {
    return {group.page, prefixes_within(within_, router_.selection().prefixes(), group)};
  }

  [[nodiscard]] std::string lead(std::string_view event, Instant now) const {
    return json_ ? fmt::format(R"("event":"{}","time_ns":{},)", event, unix_ns(now))
                 : fmt::format("{} {:{}} ", time_of_day(now), event, wants_offers_ ? 15 : 9);
  }

  void note_session(const Neighbor& neighbor, std::string_view event, const std::string& reason) {
    if (session_news_.size() > most_session_news) {
      fall_behind();
      return;
    }
    const NeighborConfig& config = neighbor.config();
    const Instant now = Clock::now();
    session_news_ += json_ ? json_line({{"event", event},
                                        {"time_ns", unix_ns(now)},
                                        {"name", config.name},
                                        {"address", to_string(config.session.address)},
                                        {"reason", reason}})
                           : fmt::format("{}{}{}{}\n", lead(event, now), to_text(config.name),
                                         reason.empty() ? "" : ": ", to_text(reason));
    have_news();
  }

  void tell_routes(PrefixGroup group, Instant now, std::string& out) {
    const Selection selection = router_.selection();
    selection.for_each_uniform(group, [&](const UniformChoice& choice) {
      const auto route = choice.installed();
      printer_.set_lead(lead(route ? "route" : "withdrawn", now));
      if (route) {
        choice.unpack(*route, attributes_);
        printer_.set_route(shown_offer(*route, attributes_));
      } else {
        printer_.set_no_route();
      }
      printer_.print(selection.prefixes(), choice.group(), out);
    });
  }

  const Router& router_;
  bool json_;
  bool wants_offers_;
  bool wants_routes_;
  std::optional<Prefix> within_;
  RoutePrinter printer_;
  Attributes attributes_;
  std::string session_news_;
  monitor::ChangedPrefixes changed_;
  OfferNews offers_{router_};
};

}  // namespace

Answer watch(Router& router, Request& request) {
  return std::bind_front(&Watcher::tell, std::make_unique<Watcher>(router, request));
}

}  // namespace kestrel::control
