#include "shell/monitor/mrt_writer.hpp"

#include "core/wire/attribute_encoder.hpp"

namespace kestrel::monitor {
namespace {

constexpr std::uint16_t table_dump_v2 = 13;
constexpr std::uint16_t peer_index_table = 1;
constexpr PerFamily<std::uint16_t> unicast_rib{2, 4};
constexpr std::uint8_t peer_is_ipv6 = 0x01;
constexpr std::uint8_t peer_has_four_byte_as = 0x02;

// RFC 6396 §4.3.4: only the next hop is left of MP_REACH_NLRI.
void encode_short_mp_reach(const Attributes& attributes, Buffer& out) {
  out.u8(attribute_flag::optional);
  out.u8(std::to_underlying(AttributeType::mp_reach));
  out.u8(0);
  const std::size_t start = out.size();
  encode_mp_next_hop(attributes, out);
  out.data()[start - 1] = static_cast<std::uint8_t>(out.size() - start);
}

}  // namespace

MrtWriter::MrtWriter(const Router& router, MrtContent content, std::uint32_t unix_seconds)
    : table_{router.rib().table}, content_{content}, time_{unix_seconds}, peers_{table_.sources} {
  peers_[local_slot].id = router.config().id;
}

void MrtWriter::write_peer_table(Buffer& out) const {
  Buffer body;
  body.u32(std::to_underlying(peers_[local_slot].id));
  body.u16(0);  // no view name
  body.u16(peers_.size());
  for (const Source& peer : peers_) {
    body.u8(peer_has_four_byte_as | (peer.address.family() == Family::ipv6 ? peer_is_ipv6 : 0));
    body.u32(std::to_underlying(peer.id));
    body.append(peer.address.bytes());
    body.u32(std::to_underlying(peer.asn));
  }
  write_header(peer_index_table, body.size(), out);
  out.append(body.bytes());
}

void MrtWriter::write_page(PageId id, Buffer& out) {
  const RoutePage& page = table_.page(id);
  const Family family = table_.prefixes.family(id);
  for (RowIndex row = 0; row < page.row_count(); ++row) {
    const std::size_t count = encode_entries(page, row, family);
    if (count == 0) continue;
    for (const unsigned place : SetBits{page.members(row)}) {
      const std::size_t prefix_size = table_.prefixes.encoded_size_of(prefix_id(id, place));
      write_header(unicast_rib[family], 4 + prefix_size + 2 + entries_.size(), out);
      out.u32(sequence_++);
      table_.prefixes.append_nlri({id, bit(place)}, out);
      out.u16(count);
      out.append(entries_.bytes());
    }
  }
}

bool MrtWriter::is_wanted(const RoutePage& page, RowIndex row, Column column) const {
  const OfferId offer = page.offer(row, column);
  const Slot slot = page.source_of(column);
  // A neighbor that has come up since the dump began is not in its peer table.
  if (offer == OfferId::none || slot >= peers_.size() ||
      peers_[slot].address != table_.sources[slot].address ||
      peers_[slot].asn != table_.sources[slot].asn) {
    return false;
  }
  if (content_ == MrtContent::received) return slot != local_slot;
  if (content_ == MrtContent::best) return column == page.best_column(row);
  return table_.offers[offer].is_eligible();
}

std::size_t MrtWriter::encode_entries(const RoutePage& page, RowIndex row, Family family) {
  entries_.clear();
  std::size_t count = 0;
  for (Column column = 0; column < page.column_count(); ++column) {
    if (is_wanted(page, row, column) && encode_entry(page.offer(row, column), family)) ++count;
  }
  return count;
}

// False if the attributes are longer than the format can say.
bool MrtWriter::encode_entry(OfferId offer, Family family) {
  const Assessment assessment = table_.offers[offer].assessment();
  if (content_ == MrtContent::received) {
    table_.unpack_received(offer, attributes_);
  } else {
    table_.unpack(offer, attributes_);
    if (assessment.source != local_slot) attributes_.local_pref = assessment.preference;
  }
  if (assessment.source == local_slot) attributes_.next_hop = Address{family, {}};
  const std::size_t entry_start = entries_.size();
  entries_.u16(assessment.source);
  entries_.u32(time_);  // routes have no age
  entries_.u16(0);
  const std::size_t start = entries_.size();
  const bool is_classic = has_classic_next_hop(attributes_, family);
  encode_attributes(attributes_, true, is_classic, entries_);
  if (!is_classic) encode_short_mp_reach(attributes_, entries_);
  const std::size_t length = entries_.size() - start;
  store_big_u16(entries_.data() + start - 2, length);
  if (length > 0xffff) entries_.truncate(entry_start);
  return length <= 0xffff;
}

void MrtWriter::write_header(std::uint16_t subtype, std::size_t length, Buffer& out) const {
  out.u32(time_);
  out.u16(table_dump_v2);
  out.u16(subtype);
  out.u32(length);
}

}  // namespace kestrel::monitor
