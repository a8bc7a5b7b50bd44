#include "core/import/group_importer.hpp"

#include <fmt/format.h>

namespace kestrel {
namespace {

using Labelling = Definitions::Labelling;
using Segment = Definitions::Segment;

// The specimen's one announcement, if it has nothing else and that is of a default route.
const Announcement* stand_in(const Update& specimen) {
  const auto& [classic, multiprotocol] = specimen.announced;
  const Announcement& one = classic.nlri.bytes.empty() ? multiprotocol : classic;
  const bool is_alone = specimen.withdrawn[0].bytes.empty() &&
                        specimen.withdrawn[1].bytes.empty() &&
                        classic.nlri.bytes.size() + multiprotocol.nlri.bytes.size() == 1;
  return is_alone ? &one : nullptr;
}

}  // namespace

void GroupImporter::remove_source(Slot source) {
  // Tidying any page leads to a look at whether ids should be collected.
  if (sources_.erase(source) != 0 && table_.page_count() > 0) table_.mark_untidy(0);
}

GroupImporter::Outcome GroupImporter::define(Slot source, Reader& reader,
                                             PerFamily<bool> families) {
  if (!assignments_.install(source)) return table_is_full();
  Definitions& known = sources_.at(source);
  while (true) {
    const auto definition = read_definition(reader);
    if (!definition) return std::unexpected(definition.error());
    if (!families[definition->nlri.family]) {
      return malformed_groups("the session does not carry a definition's family");
    }
    if (auto defined = define(known, *definition); !defined || reader.empty()) return defined;
  }
}

GroupImporter::Outcome GroupImporter::define(Definitions& known, const Definition& definition) {
  const Reference reference = definition.reference;
  if (known.for_each(reference, [](const Segment&, PrefixMask) {}) != reference.places) {
    return malformed_groups("a place is defined twice");
  }
  if (!known.has_room_for(reference.places)) {
    return std::unexpected(Notification{ErrorCode::prefix_limit_reached,
                                        fmt::format("more than {} places defined", known.limit())});
  }
  const Segment main = known.main_segment(reference.group);
  const bool had_room =
      placer_.place(definition, main.places == 0 ? GroupPlacer::Track{}
                                                 : GroupPlacer::Track{main.page, main.rotation});
  table_.add_pages();
  if (!had_room) return table_is_full();
  in_use_.resize(table_.page_count());

  definition.for_each_label([&](PrefixMask rest, Label label) {
    while (rest != 0) {
      Segment segment{.places = rest, .family = definition.nlri.family};
      const GroupPlacer::Track track = placer_.narrow(segment.places);
      segment.page = track.page;
      segment.rotation = track.rotation;
      PrefixGroup ours = segment.ours(segment.places);
      if (!label.empty()) {
        PageLabels::Cursor{table_.prefixes.labels(ours.page)}.narrow(ours.prefixes);
        segment.places = std::rotr(ours.prefixes, static_cast<int>(track.rotation));
        segment.labelling = adopt_label(ours, label);
      }
      in_use_[ours.page] |= ours.prefixes;
      known.add(reference.group, segment, label);
      rest &= ~segment.places;
    }
  });
  return {};
}

// The prefixes have one label, or none.
Labelling GroupImporter::adopt_label(PrefixGroup group, Label label) {
  const Label ours = table_.prefixes.labels(group.page).of(lowest_bit(group.prefixes));
  if (ours.empty()) installer_.add_label(group, label);
  return ours.empty() || is_same_label(ours, label) ? Labelling::same : Labelling::different;
}

// Calls `visit(group, segment, places)` for all the references that are left in the message.
template <typename Visit>
GroupImporter::Outcome GroupImporter::for_each_segment(Slot source, Reader& reader,
                                                       const Visit& visit) {
  constexpr std::size_t lead = 6 * reference_size;
  const Definitions& known = sources_.at(source);
  while (true) {
    if (reader.rest().size() >= lead + reference_size) {
      known.prefetch(load_big_u32(&reader.rest()[lead]));
    }
    const auto reference = read_reference(reader);
    if (!reference) return std::unexpected(reference.error());
    const PrefixMask undefined =
        known.for_each(*reference, [&](const Segment& segment, PrefixMask places) {
          visit(reference->group, segment, places);
        });
    if (undefined != 0) return malformed_groups("a place is not defined");
    if (assignments_.is_full() && !assignments_.install(source)) return table_is_full();
    if (reader.empty()) return {};
  }
}

GroupImporter::Outcome GroupImporter::announce(const ImportProfile& profile, Update& specimen,
                                               bool is_labelled, Reader& reader) {
  const Announcement* announcement = stand_in(specimen);
  if (announcement == nullptr) return malformed_groups("a specimen is not just a default route");
  specimen.attributes.next_hop = announcement->next_hop;
  specimen.attributes.link_local_next_hop = announcement->link_local_next_hop;
  assessor_.begin(profile, specimen.attributes, specimen.path_fault);

  const Definitions& known = sources_.at(profile.source);
  bool is_one_family = true;
  const auto assess = [&](std::uint32_t group, const Segment& segment, PrefixMask places) {
    is_one_family &= segment.family == announcement->nlri.family;
    if (specimen.treat_as_withdraw || !is_one_family) {
      assignments_.add(segment.ours(places), OfferId::none);
    } else if (is_labelled && segment.labelling == Labelling::different) {
      for (const unsigned place : SetBits{places}) {
        assessor_.assess_with(segment.ours(bit(place)), known.label_of(group, place));
      }
    } else {
      assessor_.prefetch(profile, segment.ours(places));
      assessor_.assess(segment.ours(places), is_labelled && segment.labelling == Labelling::same);
    }
  };
  Outcome outcome = for_each_segment(profile.source, reader, assess);
  if (!is_one_family) return malformed_groups("a place is not of its specimen's family");
  return outcome;
}

GroupImporter::Outcome GroupImporter::withdraw(Slot source, Reader& reader) {
  return for_each_segment(source, reader,
                          [&](std::uint32_t, const Segment& segment, PrefixMask places) {
                            assignments_.add(segment.ours(places), OfferId::none);
                          });
}

GroupImporter::Outcome GroupImporter::forget(Slot source, Reader& reader) {
  Definitions& known = sources_.at(source);
  while (true) {
    const auto reference = read_reference(reader);
    if (!reference) return std::unexpected(reference.error());
    const PrefixMask undefined = known.for_each(
        *reference, [&](const Segment& segment, PrefixMask) { table_.note_forgotten(segment.page); });
    if (undefined != 0) return malformed_groups("a place is not defined");
    known.remove(*reference);
    if (reader.empty()) return {};
  }
}

void GroupImporter::recount_ids_in_use() {
  std::ranges::fill(in_use_, 0);
  for (const auto& [source, known] : sources_) known.mark(in_use_);
}

}  // namespace kestrel
