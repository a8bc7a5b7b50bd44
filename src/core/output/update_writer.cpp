#include "core/output/update_writer.hpp"

#include "core/output/awaited_names.hpp"
#include "core/output/steering.hpp"
#include "core/table/route_labels.hpp"

#include <cstring>

namespace kestrel {
namespace {

constexpr std::size_t withdrawals_worth_a_message = 256;  // in bytes
constexpr std::size_t update_overhead = 40;  // beside the attributes as the table has them

// With less room, a route is encoded for each label, and is spelled out.
constexpr std::size_t ample_room = UpdateTemplate::room_for_a_label + largest_encoded_prefix;

}  // namespace

bool UpdateWriter::announce(RowRef row, SlotMask targets, bool is_overdue) {
  const RoutePage& page = table_.page(row.page);
  if (page.standing(row.row) == Standing::failing) {  // so they are clients, with other choices
    record(row, targets, 0, targets);
    return true;
  }
  start_route(page.installed(row.row), page.family());
  const CatalogId catalog =
      page.holds_bundles() ? table_.catalogs.role(row.page).catalog : catalog_;
  if (catalog != no_catalog && !is_overdue) {
    const SlotMask fetching = name_catalog(table_.catalogs[catalog], row, targets);
    if (fetching != 0) targets &= ~(fetching & awaiting_name(table_, names_, row));
  }
  if (targets == 0) return true;
  if (page.holds_bundles()) return announce_bundle(row, targets);
  if (catalog != no_catalog && by_class(targets) != 0) {
    const EntrySet entries = entries_at({row.page, page.members(row.row)});
    targets = announce_by_class(row, table_.catalogs[catalog], entries, targets);
    if (targets == 0) return true;
  }
  const PrefixMask members = page.members(row.row);
  const PrefixGroup some = within_a_round({row.page, members});
  announce_route(row.page, some.prefixes == members ? row.row : table_.isolate(some), targets,
                 recipients_.clients());
  return some.prefixes == members;
}

// Each label takes an UPDATE, so large ones go a few at a time.
// A worklist names a row by its first prefix, so that goes last.
PrefixGroup UpdateWriter::within_a_round(PrefixGroup group) {
  if (!is_labelled_ || update_size_ * page_size <= bytes_in_a_round) return group;
  PrefixMask left = group.prefixes;
  for (std::size_t size = 0; left != 0 && size < bytes_in_a_round / 8; size += update_size_)
    left ^= std::bit_floor(left);
  has_split_rows_ |= left != 0;
  return {group.page, group.prefixes & ~left};
}

// Another route is looked for, for those of the `choosers` who do not take this one.
void UpdateWriter::announce_route(PageId id, RowIndex row, SlotMask targets, SlotMask choosers) {
  const PrefixMask members = table_.page(id).members(row);
  Rows alike{{id, 0}};
  // One pass, unless a filter or the message size treats the row's prefixes differently.
  for (PrefixMask rest = members; rest != 0;) {
    PrefixGroup group{id, rest};
    const SlotMask keeping = keeping_route(targets & audience_, row, group);
    const SlotMask sent = encode_for(targets & audience_ & ~keeping, group);
    const SlotMask accepted = keeping | sent;
    if (accepted != alike.recipients && alike.group.prefixes != 0) {
      const RowIndex part = table_.divide_for(recipients_.bank(), accepted ^ alike.recipients, id,
                                              [&] { return table_.isolate(alike.group); });
      record({id, part}, targets, alike.recipients, choosers);
      alike.group.prefixes = 0;
    }
    alike = {{id, alike.group.prefixes | group.prefixes}, accepted};
    rest &= ~group.prefixes;
    const SlotMask spelled = catalog_ == no_catalog ? sent : announce_by_name(group, sent);
    if (spelled == 0) continue;
    if (announced_rows_.group.page != id || announced_rows_.recipients != spelled) {
      list_announced_rows();
    }
    announced_rows_ = {{id, announced_rows_.group.prefixes | group.prefixes}, spelled};
  }
  record({id, row}, targets, alike.recipients, choosers);
}

void UpdateWriter::record(RowRef row, SlotMask targets, SlotMask accepted, SlotMask choosers) {
  RoutePage& page = table_.page(row.page);
  if (const SlotMask choosing = targets & ~accepted & choosers; choosing != 0)
    choose_for(choosing, {row.page, page.members(row.row)});
  const SlotMask refused =
      targets & ~accepted & ~choosers & deliveries_.of(page, row.row).advertised;
  if (refused != 0) withdraw(row, refused, 0);
  const Delivery before = deliveries_.of(page, row.row);
  if ((accepted & recipients_.clients()) != 0 && !page.holds_bundles())
    note_holders({row.page, page.members(row.row)}, accepted | ~before.advertised);
  deliveries_.set(page, row.row, table_.size_of(row),
                  {before.advertised | accepted, before.dirty & ~targets});
}

void UpdateWriter::list_announced_rows() {
  const auto [group, recipients] = std::exchange(announced_rows_, {});
  if (recipients == 0) return;
  if (recipients != announcing_.recipients || announcing_.nlri.size() >= bytes_in_a_round) {
    flush_updates();
  }
  announcing_.recipients = recipients;
  announcing_.prefix_count += count_bits(group.prefixes);
  const auto add_set = [&](PrefixMask part, Label label) {
    table_.prefixes.append_nlri({group.page, part}, announcing_.nlri);
    if (sets_.empty() || !is_same_label(sets_.back().label, label)) sets_.push_back({label});
    sets_.back().nlri_end = announcing_.nlri.size();
  };
  if (is_labelled_) {
    for_each_label(table_, catalog_, group, add_set);
  } else {
    add_set(group.prefixes, {});
  }
}

void UpdateWriter::withdraw(RowRef row, SlotMask targets, SlotMask still_owed) {
  RoutePage& page = table_.page(row.page);
  const Delivery before = deliveries_.of(page, row.row);
  deliveries_.set(page, row.row, table_.size_of(row),
                  {before.advertised & ~targets, before.dirty & ~(targets & ~still_owed)});
  if (page.holds_bundles()) {
    withdraw_bundle(row, targets);
    return;
  }
  const PrefixGroup group{row.page, page.members(row.row)};
  if ((targets & names_.takers()) != 0) targets = withdraw_by_name(group, targets);
  if (targets != 0) add_withdrawn(group, targets);
}

void UpdateWriter::add_withdrawn(PrefixGroup group, SlotMask targets) {
  if (withdrawn_rows_.group.page != group.page || withdrawn_rows_.recipients != targets) {
    list_withdrawn_rows();
  }
  withdrawn_rows_ = {{group.page, withdrawn_rows_.group.prefixes | group.prefixes}, targets};
}

void UpdateWriter::list_withdrawn_rows() {
  const auto [group, targets] = std::exchange(withdrawn_rows_, {});
  if (group.prefixes == 0 || targets == 0) return;
  const Family family = table_.prefixes.family(group.page);
  if (targets != withdrawing_.recipients || family != withdrawing_.family) flush_withdrawals();
  withdrawing_.recipients = targets;
  withdrawing_.family = family;
  withdrawing_.prefix_count += count_bits(group.prefixes);
  table_.prefixes.append_nlri(group, withdrawing_.nlri);
}

void UpdateWriter::withdraw_if_refused(RowRef row, SlotMask targets) {
  const RoutePage& page = table_.page(row.page);
  start_route(page.installed(row.row), page.family());
  if (page.holds_bundles()) {
    withdraw_bundle_if_refused(row, targets);
    return;
  }
  if (const SlotMask choosers = targets & recipients_.clients(); choosers != 0) {
    choose_no_route_for(choosers, {row.page, page.members(row.row)});
    targets &= ~choosers;
  }
  for (PrefixMask rest = page.members(row.row); rest != 0;) {
    PrefixGroup group{row.page, rest};
    const SlotMask refused = targets & ~encode_for(targets, group);
    rest &= ~group.prefixes;
    if (refused == 0) continue;
    const RowIndex part = table_.divide_for(recipients_.bank(), refused, row.page,
                                            [&] { return table_.isolate(group); });
    withdraw({row.page, part}, refused, 0);
  }
}

void UpdateWriter::finish() {
  write_client_routes();
  start_route(OfferId::none, Family::ipv4);
  for (Encoding& encoding : encodings_) {
    share(encoding.block);
    encoding.block.shared_before = 0;
  }
  list_withdrawn_rows();
  flush_withdrawals();
  write_withdrawn_entries();
  catalogs_.finish();
  for (const unsigned position : SetBits{std::exchange(has_withdrawn_, 0)}) {
    const Recipient& recipient = recipients_[position];
    for (const Family family : all_families) {
      const Buffer nlri = std::move(withdrawn_[position][family]);
      recipient.counters->updates += encode_withdrawals({family, nlri.bytes()}, *recipient.out);
    }
  }
  withdrawn_bytes_ = fullest_ = 0;
}

bool UpdateWriter::has_written_enough() const {
  const std::size_t in_updates =
      fullest_ + unwritten_size() + withdrawn_bytes_ + withdrawing_.nlri.size() +
      withdrawn_entries_.size() * sizeof(Home) + most_client_route_bytes_;
  return std::max(in_updates, catalogs_.fullest()) >= bytes_in_a_round;
}

bool UpdateWriter::continues_message(OfferId offer) const {
  return offer == offer_ && !is_labelled_ && announced_rows_.recipients != 0 &&
         fullest_ + unwritten_size() < bytes_in_a_round + classic_message_limit;
}

std::size_t UpdateWriter::unwritten_size() const {
  const std::size_t unlisted = is_labelled_ ? count_bits(announced_rows_.group.prefixes) : 0;
  return announcing_.nlri.size() + (sets_.size() + unlisted) * update_size_;
}

void UpdateWriter::start_route(OfferId offer, Family family, unsigned prepends) {
  if (offer == offer_ && family == announcing_.family && prepends == prepends_) return;
  flush_announcements();
  offer_ = offer;
  catalog_ = offer == OfferId::none ? no_catalog : table_.offers[offer].catalog();
  prepends_ = prepends;
  announcing_.family = family;
  audience_ = recipients_.audience(table_, offer, family);
  if (offer != OfferId::none && table_.offers[offer].assessment().is_steered())
    audience_ &= Steering{recipients_, table_.offers[offer]}.with_prepends(prepends);
  is_labelled_ = offer != OfferId::none && table_.offers[offer].is_labelled();
  is_tailed_ = is_labelled_ && table_.offers[offer].is_tailed();
  update_size_ =
      offer == OfferId::none ? 0 : update_overhead + table_.offers[offer].words().size_bytes();
  heads_ = {};
  encoded_ = spelling_ = discerning_ = 0;
  if (encodings_.size() < recipients_.kinds().size()) encodings_.resize(recipients_.kinds().size());
}

// Returns the targets that take the route, having narrowed `group` to prefixes that each of them
// treats alike.
SlotMask UpdateWriter::encode_for(SlotMask targets, PrefixGroup& group) {
  SlotMask accepted = 0;
  for (std::size_t kind = 0; targets != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind];
    const SlotMask asking = targets & members;
    if (asking == 0) continue;
    targets &= ~members;
    Encoding& encoding = encodings_[kind];
    encode(members, encoding, group);
    const std::size_t room = encoding.route.room();
    if (room == 0) continue;
    if (room < largest_encoded_prefix) [[unlikely]] {
      const unsigned first = lowest_bit(group.prefixes);
      group.prefixes = bit(first);
      if (room < table_.prefixes.encoded_size_of(prefix_id(group.page, first))) continue;
    }
    accepted |= asking;
  }
  if (is_tailed_) accepted &= ~recipients_.on_tail(table_.prefixes.label(first_of(group)));
  return accepted;
}

// Narrows `group` to prefixes that one encoding serves, and makes that.
void UpdateWriter::encode(SlotMask kind, Encoding& encoding, PrefixGroup& group) {
  const ExportProfile& profile = recipients_[lowest_bit(kind)].profile;
  const bool is_encoded = (encoded_ & kind) != 0;
  if (is_encoded && !profile.filter && !encoding.is_for_one_label) [[likely]]
    return;
  if (!is_encoded)
    encoding.is_for_one_label = is_tailed_ || (is_labelled_ && profile.reads_labels());
  Label label;
  if (encoding.is_for_one_label) {
    label = narrow_to_label(table_, catalog_, group);
  }
  PrefixClass prefix_class{};
  if (profile.depends_on_prefix()) {
    table_.unpack(offer_, unfiltered_, label);
    prefix_class = keep_alike(group.prefixes, [&](unsigned place) {
      return profile.classify(table_.prefixes.prefix(prefix_id(group.page, place)), unfiltered_);
    });
  }
  if (is_encoded) {
    if (encoding.prefix_class == prefix_class && is_same_label(encoding.label, label)) return;
    flush_announcements();
  }
  const bool is_accepted =
      encoding.route
          .encode(table_, offer_, announcing_.family, profile, prefix_class, label, prepends_)
          .accepted;
  encoding.prefix_class = prefix_class;
  encoding.label = label;
  encoding.number = ++encoding_count_;
  encoded_ |= kind;
  if (is_accepted) update_size_ = std::max(update_size_, encoding.route.message().size());
  // A specimen without communities could not say that theirs is partial.
  const bool is_awkward = is_accepted && (encoding.route.room() < ample_room ||
                                          (encoding.route.attributes().partial &
                                           rule_for(AttributeType::communities).partial_bit) != 0);
  const bool is_bulky = is_accepted && encoding.route.message().size() > largest_specimen;
  if (is_awkward || is_bulky || encoding.is_for_one_label) spelling_ |= kind;
  if (is_awkward || encoding.is_for_one_label || profile.depends_on_prefix()) discerning_ |= kind;
  if (is_awkward && is_labelled_ && !std::exchange(encoding.is_for_one_label, true)) {
    encode(kind, encoding, group);
  }
}

void UpdateWriter::flush_announcements() {
  list_announced_rows();
  flush_updates();
  flush_named();
}

void UpdateWriter::flush_updates() {
  if (announcing_.nlri.empty()) return;
  SlotMask left = announcing_.recipients;
  for (std::size_t kind = 0; left != 0; ++kind) {
    const SlotMask members = recipients_.kinds()[kind] & left;
    if (members == 0) continue;
    left &= ~members;
    write_messages(encodings_[kind], members);
  }
  announcing_.nlri.clear();
  sets_.clear();
  announcing_.prefix_count = 0;
}

// Returns how many messages that took.
inline std::size_t UpdateWriter::write_sets(const Encoding& encoding, std::size_t message_limit,
                                            Buffer& out) const {
  std::size_t count = 0;
  std::size_t start = 0;
  for (const Set& set : sets_) {
    count += encoding.route.message().write(
        announcing_.nlri.bytes().subspan(start, set.nlri_end - start), message_limit, out,
        encoding.is_for_one_label ? Label{} : set.label);
    start = set.nlri_end;
  }
  return count;
}

void UpdateWriter::write_messages(Encoding& encoding, SlotMask recipients) {
  const Recipient& first = recipients_[lowest_bit(recipients)];
  Buffer& out = *first.out;
  Block& block = encoding.block;
  if (block.recipients != recipients || block.family != announcing_.family) {
    share(block);
    block.recipients = recipients;
    block.family = announcing_.family;
    block.start = out.size();
    block.fullest_before = 0;
    for (const unsigned position : SetBits{recipients}) {
      block.fullest_before = std::max(block.fullest_before, recipients_[position].out->size());
    }
    block.fullest_before += block.shared_before;
  }
  const UpdateTemplate& message = encoding.route.message();
  std::size_t at = out.size();
  block.counters.updates += write_sets(encoding, first.profile.message_limit, out);
  block.counters.prefixes += announcing_.prefix_count;
  fullest_ = std::max(fullest_, block.fullest_before + out.size() - block.start);
  if (!encoding.route.has_our_next_hop()) return;
  for (; at < out.size(); at += load_big_u16(out.data() + at + marker_size)) {
    block.next_hops.push_back(
        static_cast<std::uint32_t>(at - block.start + message.next_hop_offset()));
  }
}

void UpdateWriter::share(Block& block) {
  if (block.recipients == 0 || try_share_with_clients(block)) return;
  const Recipient& first = recipients_[lowest_bit(block.recipients)];
  const Bytes messages = first.out->bytes().subspan(block.start);
  for (const unsigned position : SetBits{std::exchange(block.recipients, 0)}) {
    const Recipient& recipient = recipients_[position];
    const bool is_copy = &recipient != &first;
    if (is_copy) recipient.out->append(messages);
    const std::optional<NextHop>& hop = recipient.profile.next_hop[block.family];
    if (hop && (!is_copy || hop != first.profile.next_hop[block.family])) {
      std::uint8_t* copy = recipient.out->data() + recipient.out->size() - messages.size();
      for (const std::uint32_t offset : block.next_hops) hop->write_to(copy + offset);
    }
    recipient.counters->updates += block.counters.updates;
    recipient.counters->prefixes += block.counters.prefixes;
  }
  block.next_hops.clear();
  block.counters = {};
}

void UpdateWriter::flush_withdrawals() {
  if (withdrawing_.nlri.empty()) return;
  const SlotMask sharing = withdrawing_.recipients & recipients_.clients();
  if (sharing != 0 && withdrawing_.nlri.size() >= withdrawals_worth_a_message) {
    address_shared(shared_.withdrawals, sharing,
                   {encode_withdrawals({withdrawing_.family, withdrawing_.nlri.bytes()},
                                       shared_.withdrawals.bytes()),
                    withdrawing_.prefix_count});
    withdrawing_.recipients &= ~sharing;
  }
  withdrawn_.resize(
      std::max<std::size_t>(withdrawn_.size(), std::bit_width(withdrawing_.recipients)));
  for (const unsigned position : SetBits{withdrawing_.recipients}) {
    withdrawn_[position][withdrawing_.family].append(withdrawing_.nlri.bytes());
    recipients_[position].counters->prefixes += withdrawing_.prefix_count;
  }
  has_withdrawn_ |= withdrawing_.recipients;
  withdrawn_bytes_ += withdrawing_.nlri.size();
  withdrawing_.nlri.clear();
  withdrawing_.prefix_count = 0;
}

}  // namespace kestrel
