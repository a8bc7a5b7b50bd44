#include "core/import/import_jobs.hpp"

namespace kestrel {

void ImportJobs::add(Slot source, Bytes body) {
  constexpr std::size_t bytes_in_a_job = 24 << 10;
  if (empty() || waiting_.back()->source() != source || waiting_.back()->size() >= bytes_in_a_job) {
    if (spare_.empty()) spare_.push_back(std::make_unique<ImportJob>(table_, installer_));
    waiting_.push_back(std::move(spare_.back()));
    spare_.pop_back();
    waiting_.back()->begin(source);
    if (source >= bytes_.size()) bytes_.resize(source + 1);
  }
  waiting_.back()->add(body);
  bytes_[source] += body.size();
}

ImportJobs::List ImportJobs::take_all() {
  bytes_.clear();
  return std::exchange(waiting_, {});
}

ImportJobs::List ImportJobs::take(Slot source) {
  List taken;
  if (bytes_of(source) == 0) return taken;
  bytes_[source] = 0;
  for (std::unique_ptr<ImportJob>& job : waiting_) {
    if (job->source() == source) taken.push_back(std::move(job));
  }
  std::erase(waiting_, nullptr);
  return taken;
}

}  // namespace kestrel
