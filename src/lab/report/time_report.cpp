#include <fmt/format.h>

#include "lab/report/plot.hpp"
#include "lab/report/report.hpp"
#include "lab/report/time_use.hpp"

namespace kestrel::lab {
namespace {

// A partition's label can list thousands of members.
std::string short_label(const Episode& episode) {
  constexpr std::size_t longest = 28;
  if (episode.label.size() <= longest) return episode.label;
  return episode.label.substr(0, longest - 3) + "...";
}

std::string cell(std::optional<double> value, int decimals) {
  return value ? fmt::format("{:.{}f}", *value, decimals) : "-";
}

// A cell for each part, or `count` empty ones.
void add_cells(std::vector<std::string>& row, const Parts& parts, std::size_t count, double scale,
               int decimals) {
  for (const Part& part : parts) row.push_back(cell(part.amount * scale, decimals));
  if (parts.empty()) row.insert(row.end(), count, "-");
}

std::vector<std::string> time_row(const Record& record, const Episode& episode,
                                  const TimeUse& use) {
  const bool is_counted = !record.usage.contains("bird");
  const std::uint64_t fewest = use.least ? use.least->prefixes : 0;
  const double ratio = static_cast<double>(episode.prefixes_sent) / static_cast<double>(fewest);
  return {short_label(episode),
          cell(use.limit, 3),
          cell(use.half, 3),
          cell(use.ninety, 3),
          cell(episode.clean(), 3),
          cell(use.turns, 0),
          is_counted ? format_count(episode.prefixes_sent) : "-",
          use.least ? format_count(fewest) : "-",
          is_counted && fewest > 0 ? fmt::format("{:.2f} x", ratio) : ""};
}

std::vector<std::string> share_row(const Episode& episode, const TimeUse& use) {
  std::vector row{short_label(episode)};
  add_cells(row, use.cores, 5, 100, 0);
  add_cells(row, use.daemons, 3, 100, 0);
  row.emplace_back();
  return row;
}

std::vector<std::string> wait_row(const Record& record, const Episode& episode,
                                  const TimeUse& use) {
  std::vector row{short_label(episode), std::string{use.waited_for()}};
  add_cells(row, use.waits, 0, 1, 2);
  std::string& who = row.emplace_back(episode.last_router);
  if (use.mean_running <= 0) return row;
  if (record.hosts > 1) who += fmt::format(" on host {}", episode.last_load.host);
  who += fmt::format(": {} sessions, {:.1f} x the mean work", episode.last_load.sessions,
                     use.last_running / use.mean_running);
  return row;
}

std::vector<Segment> segments_of(const Parts& parts) {
  std::vector<Segment> segments;
  for (const auto& [name, amount] : parts) segments.push_back({std::string{name}, amount});
  return segments;
}

}  // namespace

std::vector<TitledTable> time_tables(const Record& record) {
  Table times{{"event", "limit, s", "half", "90%", "last", "turns", "prefixes sent", "fewest", ""}};
  Table shares{{"event", "computing", "kernel", "disk", "idle", "stolen", "running", "queued",
                "asleep", ""}};
  Table waits{{"event", "mostly", "detection", "redial", "penalty", "hold", "core", "work",
               "unknown", "last router"}};
  for (const Episode& episode : record.episodes) {
    const auto use = time_use(record, episode);
    if (!use) continue;
    times.push_back(time_row(record, episode, *use));
    shares.push_back(share_row(episode, *use));
    waits.push_back(wait_row(record, episode, *use));
  }
  return {{"When the routers were done, and the work that it took",
           times,
           {limit_rule(), "It is an estimate, and leaves out detection and the links' delays.",
            "The prefixes sent include all churn up to the check."}},
          {"Percent of the time up to the 90%: the cores (computing to stolen), and the daemons",
           shares,
           {"The kernel's share includes sending. A queued daemon is waiting for a core."}},
          {"What the last router waited for, in seconds", waits}};
}

std::string time_plot(const Record& record) {
  constexpr std::size_t most_rows = 60;
  BarPlot plot{.title = fmt::format("Where the time goes: {} daemons, {} prefixes",
                                    format_count(record.routers), format_count(record.prefixes)),
               .columns = {"What the last router waited for", "Cores, up to the 90%",
                           "Daemons, up to the 90%"}};
  for (const Episode& episode : record.episodes) {
    const auto use = time_use(record, episode);
    if (!use) continue;
    if (plot.rows.size() == most_rows) {
      plot.title += fmt::format("; the first {} events", most_rows);
      break;
    }
    plot.rows.push_back(
        {short_label(episode),
         fmt::format("half {:.2f}, 90% {:.2f}, last {:.2f} s; limit {}", use->half, use->ninety,
                     episode.clean(), cell(use->limit, 3)),
         {segments_of(use->waits), segments_of(use->cores), segments_of(use->daemons)}});
  }
  return to_svg(plot);
}

}  // namespace kestrel::lab
