// Route groups, as docs/route-groups.md specifies them.
#pragma once

#include "model/bgp.hpp"

namespace history {

enum class GroupKind : std::uint8_t { define = 1, announce, withdraw, forget };
constexpr std::uint32_t last_group = 524'287;

using Label = std::vector<Community>;
struct Definition {
  PrefixId prefix;
  Label label;
};

// What one message means, whether it is an UPDATE or uses groups.
struct Meaning {
  std::vector<Update> updates;  // to be applied in turn
  std::vector<Definition> defined;
  std::vector<PrefixId> forgotten;
};

// Follows one direction of a connection. Throws on a message that breaks a rule of the page.
class RouteDecoder {
 public:
  Meaning decode(ByteView message, const Prefixes& prefixes);
  [[nodiscard]] std::size_t places_defined() const { return places_defined_; }

 private:
  struct Place {
    PrefixId prefix;
    std::uint32_t label;  // an index into labels_
  };
  struct Group {
    std::uint64_t defined = 0;
    std::array<Place, 64> places{};
  };

  void define(Reader& body, const Prefixes& prefixes, Meaning& meaning);
  void announce(Reader& body, const Prefixes& prefixes, Meaning& meaning);
  std::uint32_t read_label(Reader& body);
  void visit_references(Reader& body, const auto& visit);

  boost::unordered_flat_map<std::uint32_t, Group> groups_;
  std::vector<Label> labels_{1};
  boost::unordered_flat_map<Label, std::uint32_t> label_numbers_{{Label{}, 0}};
  std::size_t places_defined_ = 0;
};

// What an OPEN says about groups.
struct GroupOffer {
  std::optional<std::uint32_t> limit;  // if it has the capability
  bool four_byte_numbers = false;
  bool extended_messages = false;

  [[nodiscard]] bool is_usable() const { return limit && four_byte_numbers && extended_messages; }
};
GroupOffer decode_group_offer(ByteView open);

// These write messages about one IPv4 prefix, in the last place of the last group. No router of a
// campaign has enough prefixes to need that place.
Bytes encode_definition(const Definition& definition, const Prefixes& prefixes);
Bytes encode_group_announcement(const Path& path, std::uint32_t next_hop, bool with_label = true);
Bytes encode_reference(GroupKind kind);
// What encode_update would say about that one prefix. It leaves the place undefined.
Bytes encode_by_group(const Update& update, const Prefixes& prefixes, std::uint32_t next_hop);

}  // namespace history
