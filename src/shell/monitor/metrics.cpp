#include "shell/monitor/metrics.hpp"

#include <fmt/format.h>

#include "core/router/flow_router.hpp"
#include "shell/io/memory.hpp"
#include "shell/io/unix_time.hpp"

namespace kestrel::monitor {
namespace {

double in_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }

std::string label_value(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == '\\' || letter == '"' || letter == '\n') escaped += '\\';
    escaped += letter == '\n' ? 'n' : letter;
  }
  return escaped;
}

class Exposition {
 public:
  explicit Exposition(const Router& router) : router_{router} {
    for (const auto& neighbor : router.neighbors()) {
      const NeighborConfig& config = neighbor->config();
      labels_.push_back(fmt::format(R"(neighbor="{}",asn="{}",relationship="{}")",
                                    label_value(config.name), std::to_underlying(neighbor->asn()),
                                    to_string(config.session.relationship)));
    }
  }

  void add(std::string_view name, std::string_view help, double value) {
    describe(name, help);
    text += fmt::format("kestrel_{} {}\n", name, value);
  }

  void add_each(std::string_view name, std::string_view help,
                const std::function<double(const Neighbor&)>& value_of) {
    describe(name, help);
    for (std::size_t i = 0; i < labels_.size(); ++i) {
      text +=
          fmt::format("kestrel_{}{{{}}} {}\n", name, labels_[i], value_of(*router_.neighbors()[i]));
    }
  }

  void add_families(std::string_view name, std::string_view help,
                    const std::function<double(Family)>& value_of) {
    describe(name, help);
    for (const Family family : all_families)
      text += fmt::format("kestrel_{}{{family=\"{}\"}} {}\n", name, to_string(family),
                          value_of(family));
  }

  void add_each_by_family(std::string_view name, std::string_view help,
                          const std::function<double(const Neighbor&, Family)>& value_of) {
    describe(name, help);
    for (std::size_t i = 0; i < labels_.size(); ++i) {
      for (const Family family : all_families) {
        text += fmt::format("kestrel_{}{{{},family=\"{}\"}} {}\n", name, labels_[i],
                            to_string(family), value_of(*router_.neighbors()[i], family));
      }
    }
  }

  void add_version() {
    describe("build_info", "Always 1, with the running version as a label.");
    text += "kestrel_build_info{version=\"" KESTREL_VERSION "\"} 1\n";
  }

  void add_servers(std::string_view name, std::string_view help, const PerServer& values) {
    if (!values.empty()) describe(name, help);
    for (const auto& [server, value] : values) {
      text += fmt::format("kestrel_{}{{server=\"{}\"}} {}\n", name, label_value(server), value);
    }
  }

  std::string text;

 private:
  void describe(std::string_view name, std::string_view help) {
    text += fmt::format("# HELP kestrel_{0} {1}\n# TYPE kestrel_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }

  const Router& router_;
  std::vector<std::string> labels_;
};

void add_sessions(Exposition& out) {
  out.add_each("neighbor_up", "1 if the session is established.", &Neighbor::is_established);
  out.add_each(
      "neighbor_enabled", "0 if an operator has disabled or drained it.", [](const Neighbor& of) {
        return of.config().enabled && (of.session().is_enabled() || of.is_down_over_limit());
      });
  out.add_each("neighbor_draining", "1 while it is being drained.", &Neighbor::is_draining);
  out.add_each("neighbor_suspect", "1 while its link seems cut, and is not used.",
               &Neighbor::is_suspect);
  out.add_each("neighbor_suspicions_total", "Times that its link has become suspect.",
               [](const Neighbor& of) { return of.history().suspicions; });
  out.add_each("neighbor_graceful_restarts_total", "Times that its routes have outlived a session.",
               [](const Neighbor& of) { return of.history().graceful_restarts; });
  out.add_each("neighbor_established_total", "Times the session has come up.",
               [](const Neighbor& of) { return of.history().established_count; });
  out.add_each("neighbor_last_change_timestamp_seconds", "When it last came up or went down.",
               [](const Neighbor& of) {
                 const auto change = std::max(of.history().last_up, of.history().last_down);
                 return change ? in_seconds(unix_time(*change)) : 0;
               });
  out.add_each("neighbor_keepalive_lateness_seconds", "The most by which our keepalive was late.",
               [](const Neighbor& of) { return in_seconds(of.session().latest_keepalive()); });
  out.add_each("neighbor_updates_received_total", "UPDATE messages from it.",
               [](const Neighbor& of) { return of.history().updates_received; });
  out.add_each("neighbor_malformed_updates_total", "Those of them that were malformed.",
               [](const Neighbor& of) { return of.history().malformed_updates; });
  out.add_each("neighbor_updates_sent_total", "UPDATE messages to it.",
               [](const Neighbor& of) { return of.history().sent.updates; });
}

void add_link_quality(Exposition& out) {
  out.add_each("neighbor_poor", "1 while its link is avoided for its faults.", &Neighbor::is_poor);
  out.add_each("neighbor_poor_total", "Times that its link has become poor.",
               [](const Neighbor& of) { return of.history().times_poor; });
  out.add_each("neighbor_loss_ratio", "The share of packets that its link loses, if measured.",
               [](const Neighbor& of) { return of.quality().loss().value_or(0); });
  for (const LinkFault fault : all_link_faults) {
    out.add_each(fmt::format("neighbor_link_{}", code_of(fault)),
                 "1 while that fault counts against its link.",
                 [=](const Neighbor& of) { return of.quality().faults().has(fault); });
  }
}

void add_prefixes(const std::vector<std::size_t>& backlogs, Exposition& out) {
  out.add_each("neighbor_received_prefixes", "Prefixes that it offers.", &Neighbor::received);
  out.add_each("neighbor_accepted_prefixes", "Those that pass import.", &Neighbor::accepted);
  out.add_each("neighbor_rejected_prefixes", "Those that do not.",
               [](const Neighbor& of) { return of.received() - of.accepted(); });
  out.add_each_by_family("neighbor_family_received_prefixes",
                         "Those of each family that it offers.", &Neighbor::received_of);
  out.add_each("neighbor_stale_prefixes", "Those that are kept from before its graceful restart.",
               &Neighbor::stale);
  out.add_each("neighbor_prefix_limit", "The most that it may offer.",
               [](const Neighbor& of) { return prefix_limit(of.config()); });
  out.add_each("neighbor_prefix_limit_used_ratio", "How much of its tightest limit it has used.",
               &Neighbor::share_of_limits);
  out.add_each("neighbor_restart_in_seconds", "What is left of max_prefixes_restart, or 0.",
               [](const Neighbor& of) {
                 return of.session().restart_in(Clock::now()).value_or(Seconds{}).count();
               });
  out.add_each("neighbor_advertised_prefixes", "Prefixes that it holds from us.",
               &Neighbor::advertised);
  out.add_each("neighbor_backlog_prefixes", "Prefixes on which it is out of date.",
               [&](const Neighbor& of) { return of.is_established() ? backlogs[of.slot()] : 0; });
}

void add_filters(const FlowRouter& flows, std::optional<std::size_t> in_kernel, Exposition& out) {
  PerFamily<std::size_t> used{};
  std::map<Slot, std::size_t> received;
  std::map<Slot, std::size_t> valid;
  for (const auto& [match, entry] : flows.table().entries()) {
    if (entry.is_used) ++used[match.family()];
    for (const flow::RuleOffer& offer : entry.offers) {
      ++received[offer.source];
      if (flows.table().is_valid(offer)) ++valid[offer.source];
    }
  }
  out.add_families("filters", "FlowSpec rules in use.",
                   [&](Family family) { return used[family]; });
  if (in_kernel) out.add("kernel_filters", "Those that the kernel enforces.", *in_kernel);
  out.add_each("neighbor_received_filters", "FlowSpec rules that we keep from it.",
               [&](const Neighbor& of) { return received[of.slot()]; });
  out.add_each("neighbor_valid_filters", "Those that are valid.",
               [&](const Neighbor& of) { return valid[of.slot()]; });
  out.add_each("neighbor_filter_limit", "The most of them that are used.",
               [](const Neighbor& of) { return of.config().max_filters; });
  out.add_each("neighbor_advertised_filters", "FlowSpec rules that it holds from us.",
               [&](const Neighbor& of) {
                 const auto found = flows.exchanges().find(of.slot());
                 return found == flows.exchanges().end() ? 0 : found->second.held.size();
               });
}

}  // namespace

std::string format_metrics(const Router& router, const DaemonHealth& health) {
  Exposition out{router};
  out.add("routes", "Installed routes.", router.route_count());
  out.add_families("family_routes", "Those of each family.",
                   [&](Family family) { return router.route_count(family); });
  out.add("route_changes_total", "Changes to installed routes.", router.change_count());
  out.add("last_resort_withdrawals_total",
          "Prefixes withdrawn from a neighbor because their backup could not be sent in time.",
          router.output().last_resort_withdrawals());
  out.add("waves_total", "Times that announcements waited for a wave.",
          router.output().order().waves());
  out.add("wave_timeouts_total", "Times that a busy neighbor was waited for in vain.",
          router.output().order().give_ups());
  out.add("attribute_sets", "Distinct attribute sets held.", router.selection().distinct_offers());
  out.add("settled", "1 if no input, decision or output is pending.", health.is_settled ? 1 : 0);
  out.add("last_reload_successful", "0 if the latest reload was refused or rolled back.",
          health.last_reload_succeeded ? 1 : 0);
  out.add("reload_unconfirmed", "1 while a reload awaits its confirmation.",
          health.awaits_confirmation ? 1 : 0);
  out.add_servers("rpki_up",
                  "1 if the cache is connected and has sent its records, or the file is good.",
                  health.rpki_up);
  out.add_servers("rpki_records", "ROAs held from each cache or file.", health.rpki_records);
  out.add_servers("rpki_aspas", "ASPAs held from each cache or file.", health.rpki_aspas);
  out.add_servers("bmp_up", "1 if the collector is connected.", health.bmp_connected);
  if (const auto& log = health.update_log) {
    out.add("mrt_records_total", "Records written to the MRT log.", log->written);
    out.add("mrt_lost_records_total", "Records that its disk did not take.", log->lost);
  }
  if (const KernelTable* kernel = router.kernel()) {
    const KernelTable::Counts counts = kernel->counts(router.route_count());
    for (const Family family : all_families) {
      out.add(fmt::format("kernel_forwards_ipv{}", family == Family::ipv4 ? 4 : 6),
              "0 while forwarding is off, and no transit routes are offered.",
              router.settings().forwards[family] ? 1 : 0);
    }
    out.add("kernel_routes", "Routes that the kernel has taken.", counts.routes);
    out.add("kernel_behind_routes", "Routes that it has yet to take.", counts.behind);
    out.add("kernel_refused_routes", "Those of them that it has refused.", counts.refused);
    out.add("kernel_leftover_routes",
            "Routes from before our restart that nobody has offered since.", kernel->leftovers());
  }
  out.add_version();
  const MemoryUse memory = memory_use();
  out.add("memory_resident_bytes", "Memory in use, without the program itself.", memory.resident);
  out.add("memory_limit_bytes", "The tightest limit on memory.", memory_limit());
  out.add("memory_left_bytes", "What is left of that limit.", memory_left(memory));
  add_sessions(out);
  add_link_quality(out);
  add_prefixes(router.output().backlogs(), out);
  if (const FlowRouter* flows = router.flows()) add_filters(*flows, health.kernel_filters, out);
  return std::move(out.text);
}

}  // namespace kestrel::monitor
