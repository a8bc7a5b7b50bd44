#include "core/add_path/path_choice.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// A client may share its traffic among routes that carry none of ours.
constexpr unsigned most_equals_for_clients = 16;
// Each costs a decision, and a filter may refuse them all.
constexpr unsigned most_spares_tried = 16;

class Chooser {
 public:
  Chooser(std::span<const Offer> offers, std::span<const Source> sources,
          const std::function<bool(Column)>& take)
      : offers_{offers}, sources_{sources}, take_{take} {}

  [[nodiscard]] std::size_t taken() const { return taken_.size(); }
  [[nodiscard]] bool is_internal(Column column) const {
    return offers_[column].source() != local_slot &&
           source_of(column).relationship == Relationship::internal;
  }
  // A doubted, stale or lingering route ranks lower here than its attributes say. The neighbor
  // could prefer it, and send packets over a cut link, or back to us while we prefer its own.
  [[nodiscard]] bool ranks_as_it_reads(Column column) const {
    return source_of(column).is_usable() && offers_[column].assessment().linger == Linger::no;
  }

  // Returns whether the recipient gets it.
  bool offer(Column column) {
    if (std::ranges::count(tried_, column) == 0) {
      tried_.push_back(column);
      if (take_(column)) taken_.push_back(column);
    }
    return std::ranges::count(taken_, column) != 0;
  }

  // Those as good as the first that it got. What it may not have must displace none of them.
  void add_equals(Column installed, unsigned most) {
    if (taken_.empty()) return;
    const Column leader = taken_.front();
    for (bool is_complete = false; !is_complete && taken() < most;) {
      boost::container::small_vector<Offer, 8> left{offers_[leader]};
      Columns columns{leader};
      for (Column column = 0; const Offer one : offers_) {
        if (column != leader && !is_refused(column)) {
          left.push_back(one);
          columns.push_back(column);
        }
        ++column;
      }
      is_complete = true;
      for (const Column at : choose_ecmp_set({left.data(), left.size()}, sources_, 0, most)) {
        if (taken() < most && (leader == installed || ranks_as_it_reads(columns[at])))
          is_complete &= offer(columns[at]);
      }
    }
  }

  void add_served(Column installed, std::size_t wanted) {
    if (taken() >= wanted) return;
    for (const Column next : rank_for_clients(offers_, sources_, installed)) {
      if (taken() == 0 || (taken() < wanted && ranks_as_it_reads(next))) offer(next);
    }
  }

  // One exit's route by way of two reflectors is no second path.
  void add_other_exits(std::size_t wanted) {
    Columns without = tried_;
    for (unsigned tries = 0; tries < most_spares_tried && taken() < wanted; ++tries) {
      const Column next = best_among(offers_, sources_, without);
      if (next == no_column) return;
      without.push_back(next);
      const auto is_same_exit = [&](Column other) { return exit_of(other) == exit_of(next); };
      if (may_be_spare(next) && std::ranges::none_of(taken_, is_same_exit)) offer(next);
    }
  }

  void add_best_external() {
    Columns without;
    for (Column column = 0; const Offer one : offers_) {
      if (one.source() == local_slot || is_internal(column) || !may_be_spare(column))
        without.push_back(column);
      ++column;
    }
    for (unsigned tries = 0; tries < most_spares_tried && without.size() < offers_.size();
         ++tries) {
      const Column next = best_among(offers_, sources_, without);
      if (next == no_column || offer(next)) return;
      without.push_back(next);
    }
  }

 private:
  [[nodiscard]] bool is_refused(Column column) const {
    return std::ranges::count(tried_, column) != std::ranges::count(taken_, column);
  }
  [[nodiscard]] const Source& source_of(Column column) const {
    return sources_[offers_[column].source()];
  }
  // A link-local address names a router only on its session's link.
  [[nodiscard]] std::pair<Address, Slot> exit_of(Column column) const {
    const Source& source = source_of(column);
    const Address address = source.next_hop_of(offers_[column]).address;
    return {address,
            address.is_routable() ? local_slot : source.neighbor_slot(offers_[column].source())};
  }
  [[nodiscard]] bool may_be_spare(Column column) const {
    return ranks_as_it_reads(column) && !offers_[column].assessment().is_served;
  }

  std::span<const Offer> offers_;
  std::span<const Source> sources_;
  const std::function<bool(Column)>& take_;
  Columns tried_;
  Columns taken_;
};

}  // namespace

void choose_paths(std::span<const Offer> offers, std::span<const Source> sources, Column installed,
                  const ExportProfile& recipient, Family family,
                  const std::function<bool(Column)>& take) {
  if (installed == no_column) return;
  Chooser chooser{offers, sources, take};
  chooser.offer(installed);
  if (offers.size() == 1) return;

  const bool has_ids = recipient.path_ids[family];
  const auto fill_up_to = [&](std::size_t wanted) {
    if (recipient.server) chooser.add_served(installed, wanted);
    if (recipient.reflector_client && has_ids) chooser.add_other_exits(wanted);
  };
  fill_up_to(1);
  const bool is_client =
      recipient.reflector_client || recipient.server || offers[installed].assessment().is_served;
  const unsigned most =
      std::max<unsigned>(recipient.multipath, is_client ? most_equals_for_clients : 1);
  if (has_ids && is_client) {
    chooser.add_equals(installed, most);
    fill_up_to(2);
  } else if (has_ids) {
    for (const Column equal : choose_ecmp_set(offers, sources, installed, most))
      chooser.offer(equal);
  }
  if (recipient.takes_backup && chooser.is_internal(installed) && (has_ids || chooser.taken() == 0))
    chooser.add_best_external();
}

}  // namespace kestrel
