#include "core/import/group_importer.hpp"

#include <fmt/format.h>

namespace kestrel {
namespace {

constexpr std::size_t lead = 8;  // references

// Unchecked. Its group is `group_count` past the end.
Reference reference_at(Bytes references, std::size_t index) {
  if ((index + 1) * reference_size > references.size()) return {group_count};
  return decode_reference(&references[index * reference_size]);
}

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

void GroupImporter::prefetch(Slot source, Bytes input) const {
  const Definitions& known = sources_.at(source);
  const Bytes next = peek_at_references(input);
  const Bytes after_next = peek_at_references(input);
  for (std::size_t at = 0; at < std::min(lead, next.size() / reference_size); ++at) {
    known.prefetch_others(reference_at(next, at));
  }
  for (std::size_t at = 0; at < std::min(2 * lead, after_next.size() / reference_size); ++at) {
    known.prefetch(reference_at(after_next, at).group);
  }
}

GroupImporter::Outcome GroupImporter::define(Slot source, Reader& reader,
                                             PerFamily<bool> families) {
  if (!assignments_.install(source)) return table_is_full();
  Definitions& known = sources_.at(source);
  constexpr std::size_t most_together = 32;
  while (true) {
    parsed_.clear();
    while (parsed_.empty() || (!reader.empty() && parsed_.size() < most_together)) {
      const auto definition = read_definition(reader);
      if (!definition) return std::unexpected(definition.error());
      if (!families[definition->nlri.family]) {
        return malformed_groups("the session does not carry a definition's family");
      }
      known.prefetch(definition->reference.group);
      parsed_.push_back(*definition);
    }
    placer_.prefetch(parsed_);
    for (const Definition& definition : parsed_) {
      if (auto defined = define(known, definition); !defined) return defined;
    }
    if (reader.empty()) return {};
  }
}

GroupImporter::Outcome GroupImporter::define(Definitions& known, const Definition& definition) {
  const Reference reference = definition.reference;
  if (known.for_each(reference, [](Home, PrefixMask) {}) != reference.places) {
    return malformed_groups("a place is defined twice");
  }
  if (!known.has_room_for(reference.places)) {
    return std::unexpected(Notification{ErrorCode::prefix_limit_reached,
                                        fmt::format("more than {} places defined", known.limit())});
  }
  const std::optional<Home> main = known.main_home(reference.group);
  const bool had_room = placer_.place(
      definition, main ? GroupPlacer::Track{main->page, main->rotation} : GroupPlacer::Track{});
  table_.add_pages();
  if (!had_room) return table_is_full();
  in_use_.resize(table_.page_count());

  for (const GroupPlacer::Part& part : placer_.parts()) {
    table_.prefixes.labels(part.track.page).prefetch();
  }
  for (const GroupPlacer::Part& part : placer_.parts()) add_segments(known, definition, part);
  return {};
}

// A prefix without a label takes the neighbor's.
void GroupImporter::add_segments(Definitions& known, const Definition& definition,
                                 const GroupPlacer::Part& part) {
  const Home all{part.track.page, part.track.rotation, Labelling::empty, definition.nlri.family};
  const auto add = [&](PrefixMask places, Labelling labelling, Label label) {
    Home home = all;
    home.labelling = labelling;
    if (places != 0) known.add({definition.reference.group, places}, home, label);
  };
  const PageId page = all.page;
  const PageLabels& labels = table_.prefixes.labels(page);
  in_use_[page] |= all.ours(part.places).prefixes;
  if (count_bits(part.new_places) > page_size / 2 && !definition.labels.empty()) {
    table_.prefixes.reserve_labels(page, definition.labels.size());
  }

  PrefixMask bare = 0;
  PrefixMask different = 0;
  PageLabels::Cursor cursor{labels};
  PrefixMask passed = 0;  // by the cursor
  definition.for_each_label([&](PrefixMask places, Label label) {
    if (label.empty()) bare |= places & part.places;
    PrefixMask rest = label.empty() ? 0 : all.ours(places & part.places).prefixes;
    if (const PrefixMask adopting = rest & ~labels.labelled(); adopting != 0) {
      if ((adopting & ~all.ours(part.new_places).prefixes) == 0) {
        table_.prefixes.add_label({page, adopting}, label);  // nothing refers to them yet
      } else {
        installer_.add_label({page, adopting}, label);
      }
      passed = ~PrefixMask{0};
      rest &= ~adopting;
    }
    while (rest != 0) {
      if ((rest & -rest) <= passed) cursor = PageLabels::Cursor{labels};
      passed = rest & -rest;
      PrefixMask alike = rest;
      if (!is_same_label(cursor.narrow(alike), label)) {
        const PrefixMask theirs = std::rotr(alike, static_cast<int>(all.rotation));
        add(theirs, Labelling::different, label);
        different |= theirs;
      }
      rest &= ~alike;
    }
  });
  add(part.places & ~bare & ~different, Labelling::same, {});
  add(bare, Labelling::empty, {});
}

// Calls `visit(group, home, places)` for all the references that are left in the message.
template <typename Visit>
GroupImporter::Outcome GroupImporter::for_each_part(Slot source, Reader& reader,
                                                    const Visit& visit) {
  const Definitions& known = sources_.at(source);
  const Bytes references = reader.take_rest();
  if (references.size() > references_in_a_message * reference_size) {
    return malformed_groups("a message has too many references");
  }
  for (std::size_t at = 0; at == 0 || at * reference_size < references.size(); ++at) {
    known.prefetch(reference_at(references, at + 2 * lead).group);
    known.prefetch_others(reference_at(references, at + lead));
    const Reference reference = reference_at(references, at);
    if (!reference.is_valid()) [[unlikely]] {
      Reader faulty{references.subspan(at * reference_size)};
      return std::unexpected(read_reference(faulty).error());
    }
    const PrefixMask undefined = known.for_each(
        reference, [&](Home home, PrefixMask places) { visit(reference.group, home, places); });
    if (undefined != 0) return malformed_groups("a place is not defined");
    if (assignments_.is_full() && !assignments_.install(source)) return table_is_full();
  }
  return {};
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
  const auto assess = [&](std::uint32_t group, Home home, PrefixMask places) {
    is_one_family &= home.family == announcement->nlri.family;
    if (specimen.treat_as_withdraw || !is_one_family) {
      assignments_.add(home.ours(places), Assignments::Ticket::withdrawal);
    } else if (is_labelled && home.labelling == Labelling::different) {
      for (const unsigned place : SetBits{places}) {
        assessor_.assess_with(home.ours(bit(place)), known.label_of(group, place));
      }
    } else {
      assessor_.prefetch(home.ours(places));
      assessor_.assess(home.ours(places), is_labelled && home.labelling == Labelling::same);
    }
  };
  Outcome outcome = for_each_part(profile.source, reader, assess);
  if (!is_one_family) return malformed_groups("a place is not of its specimen's family");
  return outcome;
}

GroupImporter::Outcome GroupImporter::withdraw(Slot source, Reader& reader) {
  return for_each_part(source, reader, [&](std::uint32_t, Home home, PrefixMask places) {
    assignments_.add(home.ours(places), Assignments::Ticket::withdrawal);
  });
}

GroupImporter::Outcome GroupImporter::forget(Slot source, Reader& reader) {
  Definitions& known = sources_.at(source);
  while (true) {
    const auto reference = read_reference(reader);
    if (!reference) return std::unexpected(reference.error());
    const PrefixMask undefined = known.for_each(
        *reference, [&](Home home, PrefixMask) { table_.note_forgotten(home.page); });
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
