#pragma once

#include <utility>

#include "shell/io/memory.hpp"
#include "shell/rpki/roa_feed.hpp"

namespace kestrel::rpki {

inline config::CalendarTime calendar_now() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

// The making of one table from the sources' records, on a thread of its own.
struct RoaFeed::Build {
  struct Source {
    Server server;
    Records records;
    std::vector<RoaBatch> batches;
    std::shared_ptr<const ProviderSets> aspas;         // as of the last of them
    std::shared_ptr<const config::RpkiRecords> dated;  // likewise, of a file
    // The version in force, if some of it may have expired and there is no room to deliver another.
    std::shared_ptr<const config::RpkiRecords> expiring;
    config::CalendarTime next_expiry = config::CalendarTime::max();  // in that
    std::optional<bool> is_answer;                                   // if there are batches
    Records renewed = records;                                       // where the outcome goes
    bool has_news = false;
    bool consistent = true;
  };

  std::vector<Source> sources;
  bool lost_a_cache = false;
  std::vector<Records> lost;              // those of such caches that are still in force
  std::shared_ptr<const RoaTable> table;  // the one in force, until run() replaces it
  bool has_fitted = true;
  std::shared_ptr<RpkiFile> tried_file;  // the last source, in a trial

  // It changes nothing that is in force.
  void run_on_trial() {
    const auto build = [this] {
      if (tried_file) {
        Source& file = sources.back();
        const auto known = std::exchange(file.dated, tried_file->recall().records);
        file.has_news = file.dated && file.dated != known;
        if (file.has_news) {
          file.aspas = file.batches.emplace_back(batch_of(file.dated)).aspas;
          file.renewed = std::make_shared<std::vector<Roa>>();
        }
      }
      apply_batches();
    };
    has_fitted = run_if_memory_allows(build);
  }

  void run() {
    // A cache's records go whatever else happens.
    for (Source& source : sources) {
      const bool is_emptied = !source.batches.empty() && source.batches.front().replaces_all &&
                              source.batches.front().changes.empty();
      if (!is_emptied) continue;
      lost_a_cache |= !source.records->empty();
      lost.push_back(std::make_shared<std::vector<Roa>>(std::exchange(*source.records, {})));
      source.batches.erase(source.batches.begin());
    }
    for (Source& source : sources) {
      if (source.expiring) drop_expired(source);
      source.has_news = !source.batches.empty();
    }
    has_fitted = run_if_memory_allows([this] { apply_batches(); });
    if (!has_fitted && lost_a_cache && table) leave_out_lost();
    lost.clear();
  }

  // In place, with a bit for each record.
  void drop_expired(Source& source) {
    const config::CalendarTime now = calendar_now();
    std::vector<Roa>& records = *source.records;
    std::vector<bool> stays(records.size());
    for (const auto& [roa, expiry] : source.expiring->roas) {
      if (expiry <= now) continue;
      source.next_expiry = std::min(source.next_expiry, expiry);
      const auto found = std::ranges::lower_bound(records, roa);
      if (found != records.end() && *found == roa) stays[found - records.begin()] = true;
    }
    lost_a_cache |=
        std::erase_if(records, [&](const Roa& roa) { return !stays[&roa - records.data()]; }) != 0;
    for (const auto& [aspa, expiry] : source.expiring->aspas) {
      if (expiry > now) source.next_expiry = std::min(source.next_expiry, expiry);
      lost_a_cache |= expiry <= now;
    }
    if (!source.batches.empty()) return;  // they bring their own
    run_if_memory_allows([&] { source.aspas = aspas_in(*source.expiring, now); });  // for the count
  }

  void for_each_aspa(const std::function<void(Aspa)>& visit) const {
    const config::CalendarTime now = calendar_now();
    for (const Source& source : sources) {
      if (source.dated) {
        for (const auto& [aspa, expiry] : source.dated->aspas) {
          if (expiry > now) visit(aspa);
        }
        continue;
      }
      for (const auto& [customer, providers] : *source.aspas) {
        for (const Asn provider : providers) visit({customer, provider});
      }
    }
  }

  [[nodiscard]] std::shared_ptr<const AspaTable> pool_aspas() const {
    std::vector<Aspa> entries;
    for_each_aspa([&](Aspa aspa) { entries.push_back(aspa); });
    return in_force_or(AspaTable{entries});
  }
  // The one in force, unless this differs.
  [[nodiscard]] std::shared_ptr<const AspaTable> in_force_or(AspaTable aspas) const {
    if (aspas.fingerprint() == aspas_in_force()->fingerprint()) return aspas_in_force();
    return std::make_shared<const AspaTable>(std::move(aspas));
  }
  [[nodiscard]] const std::shared_ptr<const AspaTable>& aspas_in_force() const {
    return table ? table->aspas() : AspaTable::none();
  }

  // For when there is no room for a new table. It needs so little that it is never refused.
  void leave_out_lost() {
    const auto is_held = [&](const Roa& roa) {
      return std::ranges::any_of(sources, [&](const Source& source) {
        return std::ranges::binary_search(*source.records, roa);
      });
    };
    RoaTable rest{table};
    bool is_smaller = false;
    const auto leave_out = [&](const Roa& roa) {
      is_smaller |= !is_held(roa) && rest.leave_out(roa);
    };
    for (const Records& records : lost) std::ranges::for_each(*records, leave_out);
    for (const Source& source : sources) {
      if (source.expiring)
        std::ranges::for_each(source.expiring->roas, leave_out, &config::Expiring<Roa>::record);
    }
    AspaTable held = aspas_in_force()->emptied();
    for_each_aspa([&](Aspa aspa) { held.restore(aspa); });
    const auto aspas = in_force_or(std::move(held));
    if (is_smaller || aspas != aspas_in_force()) table = std::move(rest).with(aspas);
  }

  // All or nothing.
  void apply_batches() {
    std::vector<Roa> changed;
    std::vector<std::vector<Roa>> renewed(sources.size());
    std::size_t count = 0;
    for (std::size_t i = 0; i < sources.size(); ++i) {
      Source& source = sources[i];
      if (source.has_news) renewed[i] = *source.records;
      for (RoaBatch& batch : join(std::move(source.batches))) {
        const BatchResult result = apply_batch(std::move(batch), renewed[i]);
        changed.insert(changed.end(), result.changed.begin(), result.changed.end());
        source.consistent = source.consistent && result.consistent;
      }
      count += (source.has_news ? renewed[i] : *source.records).size();
    }
    const auto aspas = pool_aspas();
    const auto keep_records = [&] {
      for (std::size_t i = 0; i < sources.size(); ++i) {
        if (sources[i].has_news) *sources[i].renewed = std::move(renewed[i]);
      }
    };
    if (changed.empty() && !lost_a_cache && aspas == aspas_in_force()) {
      keep_records();
      return;
    }
    std::vector<Roa> all;
    all.reserve(count);
    for (std::size_t i = 0; i < sources.size(); ++i) {
      std::ranges::copy(sources[i].has_news ? renewed[i] : *sources[i].records,
                        std::back_inserter(all));
    }
    if (all.empty() && aspas->empty()) {
      table = nullptr;
    } else if (table && !lost_a_cache) {
      table = RoaTable{all, table, changed}.with(aspas);
    } else {
      table = RoaTable{all}.with(aspas);
    }
    keep_records();
  }
};

}  // namespace kestrel::rpki
