#pragma once

#include <expected>
#include <map>
#include <memory>

#include "core/base/bits.hpp"
#include "core/wire/message.hpp"
#include "core/wire/update_decoder.hpp"
#include "sim/model/blueprint.hpp"

// Route groups as docs/route-groups.md specifies them, one place at a time. Of the router's code
// it uses only the decoder of ordinary UPDATEs, for the specimen.

namespace kestrel::sim {

inline constexpr MessageType group_message_type{240};
enum class GroupKind : std::uint8_t { define = 1, announce, withdraw, forget };

struct Place {
  Prefix prefix;
  Communities label;
};

// What one message means.
struct GroupMeaning {
  struct Routes {
    std::vector<Prefix> prefixes;
    std::shared_ptr<const Attributes> attributes;  // null withdraws them
  };

  std::vector<Place> defined;
  std::vector<Routes> routes;
  std::vector<Prefix> ambiguous;  // one reference announces them with different labels
  std::size_t forgotten = 0;
  bool has_faulty_specimen = false;
};

// The definitions in force in one direction of a session.
class GroupBook {
 public:
  struct Terms {
    std::size_t limit = 0;
    PerFamily<bool> families{true, true};
    UpdateDialect dialect;
  };

  // An error names the rule that is broken.
  std::expected<GroupMeaning, std::string_view> read(Bytes body, const Terms& terms) {
    Reader reader{body};
    const GroupKind kind{reader.u8()};
    if (kind < GroupKind::define || kind > GroupKind::forget) return std::unexpected{"the kind"};
    meaning_ = {};
    Breach breach = kind == GroupKind::announce ? read_specimen(reader, terms) : nullptr;
    if (breach == nullptr && reader.empty()) breach = "nothing is referred to";
    while (breach == nullptr && !reader.empty()) {
      const std::uint32_t group = reader.u32();
      const std::uint64_t mask = read_mask(reader);
      if (!reader.ok() || mask == 0 || group > last_group) return std::unexpected{"a reference"};
      breach =
          kind == GroupKind::define ? define(reader, group, mask, terms) : refer(kind, group, mask);
    }
    if (breach != nullptr) return std::unexpected{breach};
    return std::move(meaning_);
  }

  [[nodiscard]] std::size_t size() const { return places_.size(); }

 private:
  using Breach = const char*;  // null if all is well

  static constexpr std::uint32_t last_group = 524'287;
  static constexpr std::size_t longest_label = 32;

  static std::uint64_t read_mask(Reader& reader) {
    const std::uint64_t high = reader.u32();
    return high << 32 | reader.u32();
  }

  static std::optional<Communities> read_label(Reader& reader) {
    Communities label(reader.u8());
    for (Community& community : label) community = Community{reader.u32()};
    const auto is_well_known = [](Community one) { return one >= Community{0xffff0000}; };
    if (!reader.ok() || label.size() > longest_label || std::ranges::any_of(label, is_well_known)) {
      return std::nullopt;
    }
    return label;
  }

  Breach define(Reader& reader, std::uint32_t group, std::uint64_t mask, const Terms& terms) {
    const std::uint8_t afi = reader.u8();
    const Family family = afi == 1 ? Family::ipv4 : Family::ipv6;
    if ((afi != 1 && afi != 2) || !terms.families[family]) return "the family";
    const std::uint64_t starts = read_mask(reader);
    if ((starts & ~mask) != 0) return "a start is not among the places";
    const Nlri nlri{family, reader.take(reader.u16())};
    if (!reader.ok() || !is_well_formed(nlri)) return "the prefixes";
    std::vector<Prefix> prefixes;
    for_each_prefix(nlri, [&](const Prefix& prefix) { prefixes.push_back(prefix); });
    if (std::cmp_not_equal(prefixes.size(), std::popcount(mask))) return "the count of prefixes";

    std::optional<Communities> label = Communities{};
    auto prefix = prefixes.begin();
    for (const unsigned place : SetBits{mask}) {
      if ((starts & bit(place)) != 0) label = read_label(reader);
      if (!label) return "a label";
      meaning_.defined.push_back({*prefix++, *label});
      if (!places_.try_emplace({group, place}, meaning_.defined.back()).second) {
        return "a place is defined already";
      }
    }
    return places_.size() > terms.limit ? "the limit" : nullptr;
  }

  Breach read_specimen(Reader& reader, const Terms& terms) {
    const std::uint8_t flags = reader.u8();
    const Bytes body = reader.take(reader.u16());
    if (!reader.ok() || flags > 1 || body.size() > 1024)
      return "the flags or the specimen's length";
    const auto decoded = decoder_.decode(body, terms.dialect);
    if (!decoded) return "the specimen is malformed";
    const Update& update = **decoded;
    const auto& [classic, multiprotocol] = update.announced;
    const Announcement& only = classic.nlri.bytes.empty() ? multiprotocol : classic;
    if (!update.withdrawn[0].bytes.empty() || !update.withdrawn[1].bytes.empty() ||
        classic.nlri.bytes.size() + multiprotocol.nlri.bytes.size() != 1) {
      return "the specimen is not of one default route";
    }
    uses_labels_ = flags == 1;
    family_ = only.nlri.family;
    meaning_.has_faulty_specimen = !update.fault.empty();
    specimen_ = update.attributes;
    specimen_->next_hop = only.next_hop;
    specimen_->link_local_next_hop = only.link_local_next_hop;
    if (update.treat_as_withdraw) specimen_.reset();
    return nullptr;
  }

  Breach refer(GroupKind kind, std::uint32_t group, std::uint64_t mask) {
    std::map<Prefix, const Communities*> labels;
    for (const unsigned number : SetBits{mask}) {
      const auto found = places_.find({group, number});
      if (found == places_.end()) return "a place is undefined";
      const Place& place = found->second;
      if (kind == GroupKind::forget) {
        places_.erase(found);
        ++meaning_.forgotten;
      } else if (kind == GroupKind::withdraw) {
        add_route(place.prefix, std::nullopt);
      } else if (place.prefix.family() == family_) {
        add_route(place.prefix, attributes_at(place));
        if (uses_labels_ &&
            *labels.emplace(place.prefix, &place.label).first->second != place.label) {
          meaning_.ambiguous.push_back(place.prefix);
        }
      } else {
        return "a place is not of the specimen's family";
      }
    }
    return nullptr;
  }

  [[nodiscard]] std::optional<Attributes> attributes_at(const Place& place) const {
    std::optional<Attributes> route = specimen_;
    if (route && uses_labels_) {
      route->communities.insert(route->communities.begin(), place.label.begin(), place.label.end());
    }
    return route;
  }

  void add_route(const Prefix& prefix, std::optional<Attributes> attributes) {
    std::vector<GroupMeaning::Routes>& routes = meaning_.routes;
    const bool is_like_last =
        !routes.empty() &&
        (routes.back().attributes ? *routes.back().attributes == attributes : !attributes);
    if (!is_like_last) {
      routes.push_back(
          {{}, attributes ? std::make_shared<const Attributes>(std::move(*attributes)) : nullptr});
    }
    routes.back().prefixes.push_back(prefix);
  }

  std::map<std::pair<std::uint32_t, unsigned>, Place> places_;
  UpdateDecoder decoder_;
  GroupMeaning meaning_;
  std::optional<Attributes> specimen_;  // nothing if it is to be treated as a withdrawal
  Family family_ = Family::ipv4;
  bool uses_labels_ = false;
};

}  // namespace kestrel::sim
