#include "core/fib/branches.hpp"

#include <boost/container/static_vector.hpp>
#include <boost/container_hash/hash.hpp>

#include "core/fib/forwardable.hpp"

namespace kestrel {
namespace {

constexpr std::size_t parts_of_the_table = 32;
constexpr std::size_t deepest = 8;  // in ASes
constexpr std::size_t most_samples = 2048;
constexpr std::size_t samples_for_cover = 32;
constexpr Duration wait_after_many_changes = Milliseconds{300};
constexpr Duration wait_after_few = Seconds{10};

// The nodes of the tree from its root to a route.
using Lineage = boost::container::static_vector<Branch, 1 + deepest>;

Lineage lineage_of(Route best, const std::optional<Route>& backup) {
  std::size_t hash = 0;
  for (const Route route : {best, backup.value_or(best)}) {
    const Address next_hop = route.next_hop().address;
    boost::hash_combine(hash, route.slot());
    boost::hash_range(hash, next_hop.bytes().begin(), next_hop.bytes().end());
  }
  Lineage lineage{Branch{hash}};
  if (!backup) return lineage;
  std::uint32_t previous = 0;
  for (const std::uint32_t asn : best.path()) {
    if (lineage.size() == Lineage::capacity()) break;
    if (std::exchange(previous, asn) == asn) continue;  // prepended
    boost::hash_combine(hash, asn);
    lineage.push_back(Branch{hash});
  }
  return lineage;
}

}  // namespace

struct Branches::Sample {
  PrefixId id = 0;
  Lineage lineage;  // emptied once it has a branch
  bool has_backup = false;
};

Branch Branches::find(Route best, const std::optional<Route>& backup) const {
  if (branches_.empty()) return Branch::none;
  const Lineage lineage = lineage_of(best, backup);
  const auto found = std::find_if(lineage.rbegin(), lineage.rend(),
                                  [&](Branch node) { return branches_.contains(node); });
  return found == lineage.rend() ? Branch::none : *found;
}

bool Branches::advance(Instant now) {
  if (changes_ == 0) return false;
  due_ = std::min(due_, now + (is_settled() ? wait_after_few : wait_after_many_changes));
  if (now < due_) return false;
  changes_ = 0;
  due_ = never;
  const Set before = std::exchange(branches_, cut());
  return branches_ != before;
}

// Routes that share their traffic, or lead nowhere, count towards the table's size and no branch.
std::vector<Branches::Sample> Branches::take_samples(std::size_t stride) const {
  std::vector<Sample> samples;
  for (std::size_t id = 0; id < std::size_t{selection_.page_count()} * page_size; id += stride) {
    const UniformChoice choice = selection_.choice_for(static_cast<PrefixId>(id));
    const std::optional<Route> best = choice.forwarded();
    if (!best) continue;
    Sample& sample = samples.emplace_back(id);
    if (!is_forwardable(*best) || choice.ecmp_set(config_.multipath).size() > 1) continue;
    const std::optional<Route> backup = forwardable_backup(choice, config_.multipath);
    sample.lineage = lineage_of(*best, backup);
    sample.has_backup = backup.has_value();
  }
  return samples;
}

Branches::Set Branches::cut() {
  // An odd stride does not keep to one place of each page.
  const std::size_t stride = (std::size_t{selection_.page_count()} * page_size / most_samples) | 1;
  std::vector<Sample> samples = take_samples(stride);
  smallest_ = std::max(config_.smallest_branch, samples.size() * stride / parts_of_the_table);
  Set found;
  for (std::size_t depth = Lineage::capacity(); depth-- > 0;) {
    std::map<Branch, std::vector<Sample*>> nodes;
    for (Sample& sample : samples) {
      if (depth < sample.lineage.size()) nodes[sample.lineage[depth]].push_back(&sample);
    }
    for (const auto& [node, members] : nodes) {
      // A branch may shrink to half, since a change rewrites all its routes.
      if (members.size() * stride * (branches_.contains(node) ? 2 : 1) < smallest_) continue;
      if (!members.front()->has_backup && !may_linger(members)) continue;
      found.insert(node);
      for (Sample* sample : members) sample->lineage.clear();
    }
  }
  return found;
}

bool Branches::has_internal_neighbor() const {
  return std::ranges::any_of(selection_.sources().subspan(local_slot + 1), [](const Source& each) {
    return each.relationship == Relationship::internal && each.state != SourceState::lost;
  });
}

// Whether these routes without a backup may stay in the kernel for a while after their loss.
bool Branches::may_linger(const std::vector<Sample*>& samples) const {
  if (!has_internal_neighbor())
    return std::ranges::none_of(samples, [&](const Sample* each) { return is_covered(each->id); });
  std::size_t covered = 0;
  for (std::size_t index = 0; index < samples_for_cover; ++index)
    covered += is_covered(samples[index * samples.size() / samples_for_cover]->id) ? 1 : 0;
  return 2 * covered < samples_for_cover;
}

// Whether its packets would still have a way if its neighbor were lost.
bool Branches::is_covered(PrefixId id) const {
  const Prefix prefix = selection_.prefixes().prefix(id);
  const std::optional<Route> route = selection_.choice_for(id).forwarded();
  for (unsigned length = prefix.length(); route && length-- > 0;) {
    const std::optional<UniformChoice> wider = selection_.find({prefix.address(), length});
    const std::optional<Route> cover = wider ? wider->forwarded() : std::nullopt;
    if (cover && (cover->slot() != route->slot() || wider->backup())) return is_forwardable(*cover);
  }
  return view_.route_to(prefix.address(), Defaults::used).has_value();
}

}  // namespace kestrel
