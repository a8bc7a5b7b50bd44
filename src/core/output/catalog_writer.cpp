#include "core/output/catalog_writer.hpp"

namespace kestrel {

void CatalogWriter::write(const Record& record, SlotMask recipients) {
  record_.clear();
  encode(record, record_);
  append(recipients);
  if (record.kind == RecordKind::body) record_ = {};
}

void CatalogWriter::write(const Record& record, NamedSet set, SlotMask recipients) {
  write_blame(recipients);
  record_.clear();
  encode(record, record_);
  encode(set.entries, set.size, record_);
  append(recipients);
  const unsigned count = set.entries.count();
  for (const unsigned position : SetBits{recipients}) {
    ++recipients_[position].counters->updates;
    recipients_[position].counters->prefixes += count;
  }
}

void CatalogWriter::owe(const Record& record, unsigned position) {
  constexpr std::size_t most_owed = 2048;
  std::vector<Record>& records = owed_records_[position];
  if (records.size() < most_owed) records.push_back(record);
  owed_ |= bit(position);
}

void CatalogWriter::remove_recipient(unsigned position) {
  owed_records_.erase(position);
  owed_ &= ~bit(position);
}

void CatalogWriter::begin_round(const Blames& blames, Instant now, SlotMask ready,
                                SlotMask with_bad_news) {
  for (const unsigned position : SetBits{ready & owed_}) {
    for (const Record& record : owed_records_[position]) write(record, bit(position));
    remove_recipient(position);
  }
  if (std::exchange(blame_edition_, blames.edition()) != blames.edition())
    owed_blame_ = ~SlotMask{0};
  if (!blames.is_fresh(now)) owed_blame_ = 0;
  if (owed_blame_ != 0) blame_ = blames.record(now);
  write_blame(ready & with_bad_news);
}

void CatalogWriter::write_blame(SlotMask among) {
  if ((among & owed_blame_) != 0) write(blame_, among & owed_blame_);
  owed_blame_ &= ~among;
}

// A hold timer restarts only on a whole message, so on a slow link small ones are safer.
void CatalogWriter::append(SlotMask recipients) {
  for (const unsigned position : SetBits{recipients & round_.addressed() & ~recipients_.clients()})
    round_.move_for(position);
  for (const unsigned position : SetBits{recipients}) {
    Buffer& out = *recipients_[position].out;
    OpenMessage& message = messages_[position];
    if ((open_ & bit(position)) == 0 || message.end != out.size() ||
        message.end - message.start + record_.size() > classic_message_limit)
      message.start = begin_message(MessageType::catalogs, out);
    out.append(record_.bytes());
    finish_message(message.start, out);
    message.end = out.size();
  }
  open_ |= recipients;
}

}  // namespace kestrel
