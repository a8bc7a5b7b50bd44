// How the records outlast an upgrade. The connections do not: each cache is asked anew, and its
// records stay meanwhile, as after any lost connection.

#include "shell/rpki/cache_connection.hpp"
#include "shell/rpki/roa_feed.hpp"

namespace kestrel::rpki {
namespace {

std::shared_ptr<const RoaTable> table_of(std::span<const SavedSource> sources) {
  std::vector<Roa> roas;
  std::vector<Aspa> aspas;
  for (const SavedSource& source : sources) {
    const config::RpkiRecords records = source.list();
    for (const auto& roa : records.roas) roas.push_back(roa.record);
    for (const auto& aspa : records.aspas) aspas.push_back(aspa.record);
  }
  if (roas.empty() && aspas.empty()) return nullptr;
  return RoaTable{roas}.with(std::make_shared<const AspaTable>(aspas));
}

}  // namespace

bool RoaFeed::can_be_saved() const {
  return is_at_rest() && !lost_a_cache_ &&
         std::ranges::all_of(caches_, [](const auto& one) { return one.second.pending.empty(); });
}

std::vector<SavedSource> RoaFeed::save() const {
  std::vector<SavedSource> saved;
  for (const auto& [server, cache] : caches_) {
    const auto of_file = cache.file != nullptr ? cache.file->delivered() : nullptr;
    const auto list = [of_file, roas = cache.records, aspas = cache.aspas] {
      if (of_file) return *of_file;
      config::RpkiRecords records;
      for (const Roa& roa : *roas) records.roas.push_back({roa});
      for (const auto& [customer, providers] : *aspas) {
        for (const Asn provider : providers) records.aspas.push_back({{customer, provider}});
      }
      return records;
    };
    saved.push_back({server, cache.connection->expiry(), list});
  }
  return saved;
}

std::shared_ptr<const RoaTable> RoaFeed::load(const Config& config,
                                              std::span<const SavedSource> sources) {
  for (const SavedSource& source : sources) {
    Cache& cache = caches_[source.server];
    const auto records = std::make_shared<const config::RpkiRecords>(source.list());
    RoaBatch batch = batch_of(records);
    cache.aspas = batch.aspas;
    apply_batch(std::move(batch), *cache.records);
    cache.record_count = cache.records->size();
    cache.aspa_count = cache.aspas->size();
    cache.has_answered = cache.record_count + cache.aspa_count > 0;
    if (config.rpki_file && source.server == Server{config.rpki_file->path()})
      config.rpki_file->take_over(cache.dated = records);
  }
  return table_ = table_of(sources);
}

void RoaFeed::take_over(const Config& config, std::span<const SavedSource> sources) {
  load(config, sources);
  publish_(configure(config));
  for (const SavedSource& source : sources)
    caches_.at(source.server).connection->set_expiry(source.expiry);
}

}  // namespace kestrel::rpki
