#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lab/report/plot.hpp"
#include "lab/report/report.hpp"

namespace kestrel::lab {
namespace {

constexpr std::string_view style_sheet = R"(
body { font: 15px/1.45 sans-serif; color: #222; background: #fff; max-width: 920px; margin: 2em auto; padding: 0 1em; }
h1 { font-size: 1.5em; margin-bottom: 0; overflow-wrap: anywhere; }
h2 { font-size: 1.15em; margin-top: 1.8em; }
h3 { font-size: 1em; }
div { overflow-x: auto; }
table { border-collapse: collapse; width: 100%; }
td, th { padding: .25em .6em; border-bottom: 1px solid #e3e3e3; text-align: right; font-variant-numeric: tabular-nums; }
td:first-child, th:first-child, td:last-child { text-align: left; }
svg { max-width: 100%; margin: .4em 0; }
.good { color: #00734f; } .bad { color: #c02b00; }
)";

constexpr std::size_t max_episode_plots = 60;

// A router is wrong from the event until its last change.
Series still_wrong(const Episode& episode) {
  constexpr std::size_t most_steps = 200;
  std::vector<float> finishes = episode.finishes;
  std::ranges::sort(finishes);
  Series series{episode.label, {{0, static_cast<double>(finishes.size())}}};
  const std::size_t stride = 1 + finishes.size() / most_steps;
  for (std::size_t done = 1; done <= finishes.size(); ++done) {
    const std::size_t left = finishes.size() - done;
    if (done > 1 && left % stride != 0) continue;
    series.points.push_back({finishes[done - 1], series.points.back().y});
    series.points.push_back({finishes[done - 1], static_cast<double>(left)});
  }
  return series;
}

// The sum over all hosts at evenly spaced times. A host's counts last beyond its record's end, and
// its memory does not.
std::vector<Sample> whole_timeline(const Record& record) {
  constexpr double most_samples = 400;
  constexpr double finest = 0.5;
  UnixTime end = record.began;
  for (const auto& timeline : record.timelines) {
    if (!timeline.empty()) end = std::max(end, timeline.back().at);
  }
  const double step = std::max(finest, (end - record.began) / most_samples);
  std::vector<Sample> sums(1 + static_cast<std::size_t>((end - record.began) / step));
  for (std::size_t i = 0; i < sums.size(); ++i) {
    Sample& sum = sums[i];
    sum.at = step * static_cast<double>(i);
    for (const auto& timeline : record.timelines) {
      const auto after = std::ranges::upper_bound(timeline, record.began + sum.at, {}, &Sample::at);
      if (after == timeline.begin()) continue;
      const Sample& sample = *std::prev(after);
      sum.updates += sample.updates;
      sum.changes += sample.changes;
      if (after != timeline.end()) sum.memory += sample.memory;
    }
  }
  // Hosts finish their last check at different times.
  while (sums.size() > 1 && sums.back().memory < sums[sums.size() - 2].memory) sums.pop_back();
  return sums;
}

std::string timeline_plots(const Record& record) {
  const std::vector<Sample> samples = whole_timeline(record);
  Series updates;
  Series changes;
  Series memory;
  for (std::size_t i = 1; i < samples.size(); ++i) {
    const Sample& now = samples[i];
    const Sample& before = samples[i - 1];
    const double seconds = now.at - before.at;
    updates.points.push_back({now.at, static_cast<double>(now.updates - before.updates) / seconds});
    changes.points.push_back({now.at, static_cast<double>(now.changes - before.changes) / seconds});
    memory.points.push_back({now.at, static_cast<double>(now.memory) / (1 << 20)});
  }
  std::vector<double> marks;
  marks.reserve(record.episodes.size());
  for (const Episode& episode : record.episodes) marks.push_back(episode.started - record.began);
  const auto plot = [&](const char* title, const Series& series) {
    return to_svg(
        {title, "seconds since the start; dashed lines are events", {series}, marks, 900, 220});
  };
  return (record.updates > 0 ? plot("UPDATEs sent a second", updates) : "") +
         plot("Installed routes changed a second", changes) +
         plot("Memory of all daemons (PSS), MiB", memory);
}

std::string episode_plots(const Record& record) {
  std::string html;
  std::size_t shown = 0;
  for (const Episode& episode : record.episodes) {
    if (episode.finishes.empty()) continue;
    if (++shown > max_episode_plots) {
      return html + fmt::format("<p>Only the first {} events are plotted.</p>", max_episode_plots);
    }
    Plot plot{episode.label, "seconds since the event", {still_wrong(episode)}, {}, 440, 220};
    if (const auto detection = detection_of(episode)) plot.marks.push_back(*detection);
    html += to_svg(plot);
  }
  return html;
}

std::string table(const Table& rows, bool has_heading) {
  std::string html = "<div><table>\n";
  for (const auto& row : rows) {
    const std::string_view tag = std::exchange(has_heading, false) ? "th" : "td";
    html += "<tr>";
    for (const auto& cell : row) html += fmt::format("<{0}>{1}</{0}>", tag, escape_markup(cell));
    html += "</tr>\n";
  }
  return html + "</table></div>\n";
}

std::string time_section(const Record& record) {
  std::string html = time_plot(record);
  for (const auto& [title, rows, notes] : time_tables(record)) {
    html += fmt::format("<h3>{}</h3>\n{}<p>{}</p>\n", escape_markup(title), table(rows, true),
                        escape_markup(fmt::format("{}", fmt::join(notes, " "))));
  }
  return html;
}

std::string promises(const Record& record) {
  std::string html = "<table>\n";
  for (const Verdict& verdict : verdicts(record)) {
    const std::string_view otherwise = verdict.outcome == "not exercised" ? "" : "bad";
    html += fmt::format("<tr><td>{}. {}</td><td class='{}'><b>{}</b></td></tr>\n", verdict.promise,
                        escape_markup(verdict.title),
                        verdict.outcome == "held" ? "good" : otherwise, verdict.outcome);
  }
  html += "</table>\n";
  for (const auto& [flaw, entry] : record.findings.entries) {
    html += fmt::format("<p class='bad'>{}: {}</p><ul>", meaning_of(flaw).name,
                        format_count(entry.count));
    for (const auto& example : entry.examples) html += "<li>" + escape_markup(example) + "</li>";
    html += "</ul>\n";
  }
  return html;
}

}  // namespace

std::string html_report(const Record& record) {
  return fmt::format(
      R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Kestrel lab: {0}</title><style>{1}</style></head><body>
<h1>{0}: {2}</h1>
<p>{3}</p>
<h2>Promises</h2>
{4}
<h2>Events</h2>
{5}
<h2>Where the time goes</h2>
{9}
<h2>Routers still wrong</h2>
<p>A router is wrong from the event until its last change of route. A dashed line marks detection,
when the last lost session was dropped.</p>
{6}
<h2>The whole run</h2>
{7}{8}
</body></html>
)",
      escape_markup(record.scenario), style_sheet,
      record.passed() ? "<span class='good'>passed</span>" : "<span class='bad'>failed</span>",
      escape_markup(describe_exchange(record)), promises(record),
      table(episode_table(record), true) + table(last_router_table(record), true),
      episode_plots(record), table(figure_table(record), false), timeline_plots(record),
      time_section(record));
}

std::string svg_report(const Record& record) {
  constexpr std::size_t most_series = 6;
  Plot plot{
      fmt::format("Routers still wrong: {} daemons, {} prefixes{}", format_count(record.routers),
                  format_count(record.prefixes), record.bfd ? ", BFD" : ""),
      "seconds since the event"};
  for (const Episode& episode : record.episodes) {
    if (detection_of(episode) && plot.series.size() < most_series) {
      plot.series.push_back(still_wrong(episode));
    }
  }
  return to_svg(plot);
}

}  // namespace kestrel::lab
