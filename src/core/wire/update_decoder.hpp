#pragma once

#include <array>
#include <bitset>
#include <expected>
#include <string>
#include <vector>

#include "core/base/add_path.hpp"
#include "core/base/attributes.hpp"
#include "core/wire/attribute_types.hpp"
#include "core/wire/nlri.hpp"
#include "core/wire/notification.hpp"

namespace kestrel {

// What a session negotiated that changes how its UPDATEs read.
struct UpdateDialect {
  bool four_byte_as = true;
  bool internal = false;
  bool extended_next_hop = false;
  bool is_transparent = false;  // a route server passes unknown attributes on as they came
  PerFamily<bool> path_ids{};   // RFC 7911
};

// A well-formed path that must not be used (RFC 9774, RFC 7607).
enum class PathFault : std::uint8_t { none, as_set, as_zero };

struct Announcement {
  Nlri nlri;
  Address next_hop;
  std::optional<Address> link_local_next_hop;
  bool has_default_route = false;
};

// The prefixes point into the message. Of each pair, the first is the classic IPv4 field and the
// second the multiprotocol attribute; either may be empty.
struct Update {
  std::array<Nlri, 2> withdrawn;
  std::array<Announcement, 2> announced;
  Attributes attributes;  // without a next hop
  PathFault path_fault = PathFault::none;
  std::string fault;  // what was malformed, if anything
  bool treat_as_withdraw = false;
  std::optional<Family> end_of_rib;
  // One for each prefix, but only where the dialect has them for that field's family.
  std::array<std::vector<PathIdentifier>, 2> withdrawn_ids{};
  std::array<std::vector<PathIdentifier>, 2> announced_ids{};
  // The values of MP_REACH_NLRI and MP_UNREACH_NLRI, if they are not for unicast.
  Bytes other_reach{};
  Bytes other_unreach{};
};

// Reads UPDATEs with the error handling of RFC 7606. It reuses its memory from one to the next.
class UpdateDecoder {
 public:
  // The result is valid until the next call. An error means that the session must be reset.
  std::expected<Update*, Notification> decode(Bytes body, UpdateDialect dialect);

 private:
  using Outcome = std::expected<void, Notification>;

  void start(UpdateDialect dialect);
  bool take_withdrawn(std::size_t field, Nlri nlri);
  bool take_announced(std::size_t field, Nlri nlri);
  Outcome read_attributes(Bytes block);
  template <AttributeType... types>
  void read_while_usual(Reader& reader);
  [[nodiscard]] bool is_ignored(AttributeType type) const;
  Outcome read_checked(const RawAttribute& attribute, Bytes whole);
  Outcome read_unknown(const RawAttribute& attribute, Bytes whole);
  Outcome remedy(const RawAttribute& attribute, Bytes whole);
  bool read_value(const RawAttribute& attribute);
  bool read_aggregator(const RawAttribute& attribute);
  bool read_mp_reach(Bytes value);
  bool read_mp_unreach(Bytes value);
  void require(AttributeType type);
  void merge_as4_attributes();
  void keep_path_sets();
  void pack_opaque_attributes();
  void note_fault(std::string fault, bool withdraw);
  [[nodiscard]] bool seen(AttributeType type) const { return seen_[std::to_underlying(type)]; }

  Update update_;
  UpdateDialect dialect_;
  std::bitset<256> seen_;
  std::vector<RawAttribute> opaque_;
  std::array<std::uint8_t, 8> aggregator_{};
  bool has_aggregator_ = false;
  bool has_mp_prefixes_ = false;
  Bytes as_path_;
  Bytes as4_path_;
  Bytes as4_aggregator_;
  Buffer path_with_sets_;
  Buffer scratch_;
  // The prefixes, without their path identifiers.
  std::array<Buffer, 2> withdrawn_;
  std::array<Buffer, 2> announced_;
};

}  // namespace kestrel
