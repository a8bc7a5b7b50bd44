#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "core/policy/control_communities.hpp"
#include "core/policy/filter.hpp"
#include "core/policy/guarded_prefixes.hpp"
#include "core/table/offer.hpp"
#include "core/wire/update_decoder.hpp"

namespace kestrel {

// Everything that decides what becomes of one neighbor's routes.
struct ImportProfile {
  Slot source = local_slot;
  Asn own_asn{};
  std::vector<Asn> other_asns;  // ours too
  Asn session_asn{};            // the one that this neighbor knows us by
  RouterId own_id{};
  RouterId cluster_id{};
  Asn neighbor_asn{};
  Address neighbor_address;
  Address local_address;
  std::optional<Address> other_local_address{};  // our next hop for the other family
  Relationship relationship = Relationship::internal;
  bool draining = false;
  Linger linger = Linger::no;     // the step of that drain
  bool takes_blackholes = false;  // this customer's, or this internal neighbor's own
  PerFamily<bool> may_send_default_route{true, true};
  std::shared_ptr<const Filter> filter;
  bool may_pass_foreign_tags = false;    // it is an iBGP neighbor of another make
  std::shared_ptr<const RoaTable> roas;  // null unless the filter uses them
  // These two are for a route server's client.
  std::shared_ptr<const ServerPolicy> server;
  std::vector<Address> next_hops;  // besides its address
  std::vector<Address>
      only_next_hops;  // unless empty, no other of the session's family is accepted
  bool is_quarantined = false;
  bool faces_internet = false;  // it has the Internet baseline
  bool is_poor = false;         // its link
  // Empty without a kernel table. Says whether the route's next hop can be forwarded to.
  std::function<bool(Slot, const Attributes&)> resolves_next_hop;
  // Set with it. Says whether one that cannot has a discard route of its own.
  std::function<bool(Slot, const Attributes&)> discards_next_hop;
  // If set, it is told of iBGP routes that reach no provider for want of the tag or of `ours`.
  std::function<void(const Attributes&)> note_unclaimed;
  std::shared_ptr<const GuardedPrefixes> guarded{};  // may be null, and may grow at any time

  [[nodiscard]] bool is_guarded() const { return guarded && !guarded->empty(); }
  [[nodiscard]] bool depends_on_prefix() const {
    return (filter && filter->depends_on_prefix()) || is_guarded();
  }
  // Judging a route changes nothing, and asks nobody.
  [[nodiscard]] bool suits_any_thread() const;
  [[nodiscard]] bool reads_labels() const {
    return server || (filter && filter->touches_communities());
  }
  void prefetch(std::span<const Prefix> prefixes) const {
    if (filter) filter->prefetch(prefixes, roas.get());
  }
  [[nodiscard]] PrefixClass classify(const Prefix& prefix, const Attributes& attributes) const {
    PrefixClass found;
    if (filter && filter->depends_on_prefix())
      found = filter->classify(prefix, attributes, roas.get());
    if (is_guarded()) found.guarded_as = guarded->number_of(prefix);
    if (prefix.length() == 0) found.default_route_of = prefix.family();
    return found;
  }
};

const char* to_string(Rejection rejection);
// No filter sees a customer tag that came from outside, or an attribute that stays outside.
void strip_foreign_parts(const ImportProfile& profile, Attributes& route);
// What a stored offer's path had that its attributes no longer show.
PathFault path_fault_of(Offer offer);

// Turns a route as received into an offer. It reuses its memory from one route to the next.
class ImportPolicy {
 public:
  // The words are valid until the next call.
  Offer::Words judge(const ImportProfile& profile, const Attributes& received, PathFault fault,
                     PrefixClass prefix_class);
  // The filter's rule that decided the last route, if any did.
  [[nodiscard]] std::string_view deciding_rule() const { return deciding_rule_; }
  [[nodiscard]] std::string_view deciding_code() const {
    return deciding_rule_.empty() ? "" : deciding_code_;
  }

 private:
  const Attributes& apply_filter(const ImportProfile& profile, const Attributes& received,
                                 PrefixClass prefix_class, Assessment& assessment);
  void apply_last_checks(const ImportProfile& profile, const Attributes& received,
                         const Attributes& effective, PrefixClass prefix_class,
                         Assessment& assessment);

  Attributes filtered_;
  std::vector<std::uint32_t> words_;
  std::string_view deciding_rule_;
  bool is_ours_ = false;  // the route is an iBGP neighbor's, and is our own or a customer's
  std::string_view deciding_code_;
};

Reach limit_by_communities(Reach reach, const Attributes& attributes);

}  // namespace kestrel
