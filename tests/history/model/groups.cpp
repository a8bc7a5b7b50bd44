#include "model/groups.hpp"

#include <bit>

namespace history {
namespace {

constexpr std::size_t longest_label = 32;
constexpr std::uint32_t well_known = 65'535;
constexpr std::uint8_t use_labels = 1;
constexpr std::uint64_t last_place = std::uint64_t{1} << 63U;
enum Capability : std::uint8_t { extended_messages = 6, four_byte_numbers = 65, groups = 239 };

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

struct Reference {
  std::uint32_t group;
  std::uint64_t mask;
};

Reference read_reference(Reader& body) {
  const Reference reference{body.big(4), body.big64()};
  require(reference.group <= last_group, "a group's number is too high");
  require(reference.mask != 0, "a mask is zero");
  return reference;
}

void read_capability(std::uint32_t code, ByteView value, GroupOffer& offer) {
  constexpr std::array<std::uint8_t, 5> magic_and_version{'K', 'R', 'G', 'P', 1};
  offer.extended_messages |= code == extended_messages;
  offer.four_byte_numbers |= code == four_byte_numbers;
  if (code == groups && value.size() == 9 &&
      std::ranges::equal(value.first(5), magic_and_version)) {
    offer.limit = Reader{value.last(4)}.big(4);
  }
}

void put_reference(Bytes& body) {
  put_big(body, last_group, 4);
  put_big(body, last_place, 8);
}

}  // namespace

void RouteDecoder::visit_references(Reader& body, const auto& visit) {
  require(!body.done(), "a message has no reference");
  while (!body.done()) {
    const auto [number, mask] = read_reference(body);
    const auto found = groups_.find(number);
    require(found != groups_.end() && (mask & ~found->second.defined) == 0,
            "a place that is referred to is undefined");
    for (std::uint64_t left = mask; left != 0; left &= left - 1) {
      visit(found->second.places.at(std::countr_zero(left)), found->second, left & -left);
    }
  }
}

Meaning RouteDecoder::decode(ByteView message, const Prefixes& prefixes) {
  Meaning meaning;
  if (type_of(message) == MessageType::update) {
    meaning.updates.push_back(decode_update(message, prefixes));
  }
  if (type_of(message) != MessageType::groups) return meaning;
  Reader body{message.subspan(header_size)};
  switch (static_cast<GroupKind>(body.big(1))) {
    case GroupKind::define:
      require(!body.done(), "a DEFINE is empty");
      while (!body.done()) define(body, prefixes, meaning);
      return meaning;
    case GroupKind::announce:
      announce(body, prefixes, meaning);
      return meaning;
    case GroupKind::withdraw:
      meaning.updates.emplace_back();
      visit_references(body, [&](Place place, Group&, std::uint64_t) {
        meaning.updates[0].withdrawn.push_back(place.prefix);
      });
      return meaning;
    case GroupKind::forget:
      visit_references(body, [&](Place place, Group& group, std::uint64_t bit) {
        meaning.forgotten.push_back(place.prefix);
        group.defined &= ~bit;
        --places_defined_;
      });
      return meaning;
  }
  throw std::runtime_error("a message about groups is of no known kind");
}

void RouteDecoder::define(Reader& body, const Prefixes& prefixes, Meaning& meaning) {
  const auto [number, mask] = read_reference(body);
  Group& group = groups_[number];
  require((mask & group.defined) == 0, "a place is defined twice");
  const auto family = body.big(1);
  require(family == 1 || family == 2, "a definition is of no known family");
  const std::uint64_t starts = body.big64();
  require((starts & ~mask) == 0, "a label starts outside its definition");
  std::vector<PrefixId> ids;
  prefixes.decode({family == 1 ? Family::ipv4 : Family::ipv6, body.take(body.big(2))}, ids);
  require(std::ssize(ids) == std::popcount(mask), "a definition has not one prefix for each place");

  std::uint32_t label = 0;
  std::uint64_t left = mask;
  for (const PrefixId prefix : ids) {
    if ((starts & left & -left) != 0) label = read_label(body);
    group.places.at(std::countr_zero(left)) = {prefix, label};
    meaning.defined.push_back({prefix, labels_[label]});
    left &= left - 1;
  }
  group.defined |= mask;
  places_defined_ += ids.size();
}

std::uint32_t RouteDecoder::read_label(Reader& body) {
  Label label(body.big(1));
  require(label.size() <= longest_label, "a label has too many communities");
  for (Community& community : label) {
    community = read_classic_community(body);
    require(community[0] != well_known, "a label has a well-known community");
  }
  const auto [entry, is_new] = label_numbers_.try_emplace(label, labels_.size());
  if (is_new) labels_.push_back(std::move(label));
  return entry->second;
}

// Each run of places with one label becomes an UPDATE.
void RouteDecoder::announce(Reader& body, const Prefixes& prefixes, Meaning& meaning) {
  const auto flags = body.big(1);
  require(flags <= use_labels, "an ANNOUNCE has an unknown flag");
  const auto specimen_size = body.big(2);
  require(specimen_size <= 1024, "a specimen is too long");
  const UpdateFields specimen = split_update(body.take(specimen_size));
  require(specimen.withdrawn.empty() && specimen.announced.size() == 1 &&
              std::ranges::equal(specimen.announced[0].bytes, Bytes{0}),
          "a specimen is not just the announcement of a default route");
  std::optional<std::uint32_t> present_label;
  visit_references(body, [&](Place place, Group&, std::uint64_t) {
    require(prefixes.nlri(place.prefix).family == specimen.announced[0].family,
            "a place is not of the specimen's family");
    const std::uint32_t label = flags == use_labels ? place.label : 0;
    if (std::exchange(present_label, label) != label) {
      auto& communities = meaning.updates.emplace_back(specimen.attributes).communities;
      communities.insert(communities.begin(), labels_[label].begin(), labels_[label].end());
    }
    meaning.updates.back().announced.push_back(place.prefix);
  });
}

GroupOffer decode_group_offer(ByteView open) {
  constexpr std::size_t fixed_fields = 9;
  constexpr std::uint32_t capabilities_parameter = 2;
  GroupOffer offer;
  Reader body{open.subspan(header_size)};
  body.take(fixed_fields);
  for (Reader parameters{body.take(body.big(1))}; !parameters.done();) {
    const auto type = parameters.big(1);
    Reader value{parameters.take(parameters.big(1))};
    while (type == capabilities_parameter && !value.done()) {
      const auto code = value.big(1);
      read_capability(code, value.take(value.big(1)), offer);
    }
  }
  return offer;
}

Bytes encode_definition(const Definition& definition, const Prefixes& prefixes) {
  const ByteView prefix = prefixes.nlri(definition.prefix).bytes;
  Bytes body{std::to_underlying(GroupKind::define)};
  put_reference(body);
  put_big(body, 1, 1);
  put_big(body, last_place, 8);
  put_big(body, prefix.size(), 2);
  append(body, prefix);
  put_big(body, definition.label.size(), 1);
  for (const Community& community : definition.label) {
    put_big(body, (community[0] << 16U) | community[1], 4);
  }
  return frame(MessageType::groups, body);
}

Bytes encode_group_announcement(const Path& path, std::uint32_t next_hop, bool with_label) {
  const Bytes specimen = encode_update_body({}, encode_attributes(path, next_hop), Bytes{0});
  Bytes body{std::to_underlying(GroupKind::announce)};
  put_big(body, with_label ? use_labels : 0, 1);
  put_big(body, specimen.size(), 2);
  append(body, specimen);
  put_reference(body);
  return frame(MessageType::groups, body);
}

Bytes encode_reference(GroupKind kind) {
  Bytes body{std::to_underlying(kind)};
  put_reference(body);
  return frame(MessageType::groups, body);
}

Bytes encode_by_group(const Update& update, const Prefixes& prefixes, std::uint32_t next_hop) {
  const bool announces = !update.announced.empty();
  const PrefixId prefix = (announces ? update.announced : update.withdrawn).at(0);
  Bytes messages = encode_definition({prefix, update.communities}, prefixes);
  append(messages, announces ? encode_group_announcement(update.path, next_hop)
                             : encode_reference(GroupKind::withdraw));
  append(messages, encode_reference(GroupKind::forget));
  return messages;
}

}  // namespace history
