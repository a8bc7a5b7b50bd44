#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "core/base/effort.hpp"
#include "core/policy/control_communities.hpp"
#include "core/policy/filter.hpp"
#include "core/table/table.hpp"
#include "core/wire/message.hpp"
#include "core/wire/update_encoder.hpp"

namespace kestrel {

struct NextHop {
  Address address;
  std::optional<Address> link_local;

  // Over one of the same form in a message.
  void write_to(std::uint8_t* out) const {
    if (address.family() == Family::ipv4) {
      std::memcpy(out, address.bytes().data(), 4);
      return;
    }
    std::memcpy(out, address.bytes().data(), 16);
    if (link_local) std::memcpy(out + 16, link_local->bytes().data(), 16);
  }
  bool operator==(const NextHop&) const = default;
};

// Its packets are to pass through us. So are those of the default route that we make up.
inline bool is_transit(Assessment route) {
  return route.source == local_slot ? route.preference == 0 : !route.is_blackhole_request;
}
inline constexpr const char* not_forwarding = "this host does not forward packets of its family";

// Everything that decides which routes one neighbor gets, and in what bytes.
struct ExportProfile {
  Asn own_asn{};
  std::optional<Asn> local_as;  // stands for it in what is sent
  RouterId cluster_id{};
  Asn neighbor_asn{};
  Relationship relationship = Relationship::customer;
  bool reflector_client = false;
  bool takes_default_route = false;
  bool default_needs_provider = false;  // if it is one that we generate
  bool takes_blackholes = false;
  bool remove_private_as = false;
  bool faces_internet = false;     // it has the Internet baseline
  bool takes_own_as = false;       // in a path
  std::optional<Asn> replaced_as;  // by ours
  RouterId neighbor_id{};
  bool removes_meds = false;  // of our eBGP routes; see router/med_rule.hpp
  bool draining = false;
  bool four_byte_as = true;
  bool extended_next_hop = false;  // it takes IPv4 routes with IPv6 next hops
  std::size_t message_limit = classic_message_limit;
  PerFamily<bool> families;                    // as negotiated
  PerFamily<std::optional<NextHop>> next_hop;  // without one, only routes that need none go
  PerFamily<bool> forwards{true, true};        // or else only our own routes may have that next hop
  std::shared_ptr<const Filter> filter;
  std::shared_ptr<const RoaTable> roas;        // null unless the filter uses them
  std::shared_ptr<const ServerPolicy> server;  // set for a route server's client
  std::optional<Address> neighbor_address{};   // RFC 4271 §5.1.3: no route may keep this next hop
  // The same, but only if its rules can make that a next hop, so that others still share their
  // bytes.
  std::optional<Address> forbidden_next_hop{};
  // These three are for core/add_path.
  PerFamily<bool> path_ids{};
  bool takes_backup = false;
  std::uint8_t multipath = 1;  // the most routes that share our traffic, if it has path ids
  // In the first step of an iBGP session's drain; see decision/lingering.hpp.
  bool asks_to_linger = false;

  [[nodiscard]] bool takes_other_paths() const {
    return takes_backup || path_ids.ipv4 || path_ids.ipv6;
  }
  [[nodiscard]] bool takes_paths_like(const ExportProfile& other) const {
    return takes_backup == other.takes_backup && multipath == other.multipath;
  }

  [[nodiscard]] bool depends_on_prefix() const { return filter && filter->depends_on_prefix(); }
  [[nodiscard]] bool reads_labels() const { return filter && filter->touches_communities(); }
  [[nodiscard]] PrefixClass classify(const Prefix& prefix, const Attributes& attributes) const {
    if (!depends_on_prefix()) return {};
    effort::spend(roas ? 12 : 4);
    return filter->classify(prefix, attributes, roas.get());
  }
  // See Filter::classify().
  [[nodiscard]] std::optional<std::uint64_t> classify(LabelParts label) const;

  [[nodiscard]] ExportProfile without_rules() const {
    ExportProfile bare = *this;
    bare.filter = nullptr;
    bare.roas = nullptr;
    return bare;
  }
  // Whether any route gives both the same bytes, but for the value of the next hop. A route whose
  // next hop is one of the two is an exception; see Recipients::for_each_kind().
  [[nodiscard]] bool encodes_like(const ExportProfile& other) const;
  // The same for profiles that encode alike but for their rules, under one server's policy.
  [[nodiscard]] std::uint64_t dialect() const;
};

// Both narrow some prefixes to those that fare like the lowest. The first gives the class in which
// the filter puts them, and the second says whether they fit in a message with so much room.
PrefixClass narrow_to_class(const Table& table, OfferId offer, Label label,
                            const ExportProfile& profile, PrefixGroup& prefixes,
                            Attributes& scratch);
inline bool narrow_to_fit(const Table& table, std::size_t room, PrefixGroup& prefixes) {
  const auto fits = [&](unsigned place) {
    return room >= table.prefixes.encoded_size_of(prefix_id(prefixes.page, place));
  };
  return room >= largest_encoded_prefix || (room != 0 && keep_alike(prefixes.prefixes, fits));
}

// An installed route as it leaves for one kind of neighbor. Audience has already said that it may.
// It reuses its memory from one route to the next.
class ExportedRoute {
 public:
  // Sets the attributes, or says why the filter refuses. The label may be left out, to be added
  // later, unless the profile reads labels or the offer is tailed. `prepends` are those that a
  // client's route asks for.
  Verdict rewrite(const Table& table, OfferId offer, Family family, const ExportProfile& profile,
                  PrefixClass prefix_class, Label label = {}, unsigned prepends = 0);
  // The same, and encodes them too.
  Verdict encode(const Table& table, OfferId offer, Family family, const ExportProfile& profile,
                 PrefixClass prefix_class, Label label = {}, unsigned prepends = 0);
  // For a labelled offer: encodes all but the label, which the profile must leave as it is.
  Verdict encode_head(const Table& table, OfferId offer, Family family,
                      const ExportProfile& profile, PrefixClass prefix_class, Label label);
  // After encode(), for an iBGP neighbor.
  void change_local_pref(std::uint32_t value, Family family, const ExportProfile& profile) {
    attributes_.local_pref = value;
    message_.set(attributes_, family, profile.four_byte_as);
  }

  [[nodiscard]] const Attributes& attributes() const { return attributes_; }
  [[nodiscard]] const UpdateTemplate& message() const { return message_; }
  // A reflected route keeps the next hop that it came with, unless that is only link-local. A rule
  // may choose otherwise.
  [[nodiscard]] bool has_our_next_hop() const { return !keeps_next_hop_; }
  // After encode(): the bytes left for prefixes in a message. Zero if refused.
  [[nodiscard]] std::size_t room() const { return room_; }

 private:
  Verdict rewrite_for_outside(const ExportProfile& profile, PrefixClass prefix_class);
  Verdict rewrite_for_client(Offer offer, const ExportProfile& profile, PrefixClass prefix_class,
                             unsigned prepends);
  Verdict finish_next_hop(Verdict verdict, Family family, const ExportProfile& profile);
  Verdict rewrite_for_internal(Offer offer, const Source& source, const ExportProfile& profile,
                               PrefixClass prefix_class);
  void choose_next_hop(const std::optional<NextHop>& ours, bool prefers_received);
  Verdict apply_filter(const ExportProfile& profile, PrefixClass prefix_class);

  Attributes attributes_;
  UpdateTemplate message_;
  Address received_next_hop_;
  RoutePast past_;
  bool came_with_recipients_address_ = false;  // as its next hop
  bool is_reflected_ = false;
  bool keeps_next_hop_ = false;
  std::size_t room_ = 0;
};

}  // namespace kestrel
