#include "core/output/client_writer.hpp"

namespace kestrel {
namespace {

// Clients count as full only by what they have been handed.
constexpr std::size_t most_bytes_of_prefixes = 7800;

}  // namespace

void ClientWriter::announce(const ClientRoutes::Share& share, SlotMask clients, bool adds) {
  if (clients == 0) return;
  Stream& stream = streams_[lowest_bit(clients)];
  if (stream.clients != clients || stream.adds != adds) {
    end_route(stream);
    hand_over(stream);
    stream.clients = clients;
    stream.adds = adds;
  } else if (stream.form != share.form || stream.nlri.size() >= most_bytes_of_prefixes) {
    end_route(stream);
  }
  open_ |= clients & -clients;
  if (stream.nlri.empty()) {
    stream.form = share.form;
    share.tags != nullptr ? void(stream.tags = *share.tags) : stream.tags.columns.clear();
  }
  share.nlri.empty() ? table_.prefixes.append_nlri(share.ids, stream.nlri)
                     : stream.nlri.append(share.nlri);
  stream.counters.prefixes += count_bits(share.ids.prefixes);
}

void ClientWriter::end_route(Stream& stream) {
  if (stream.nlri.empty()) return;
  const std::size_t start = stream.messages.bytes.size();
  stream.counters.updates +=
      forms_.bytes_of(stream.form)
          .write(stream.nlri.bytes(), forms_[stream.form].room, stream.messages.bytes);
  stream.messages.note_tags(start, stream.tags);
  written_ += stream.messages.bytes.size() - start;
  stream.nlri.clear();
}

void ClientWriter::hand_over(Stream& stream) {
  if (stream.messages.bytes.empty()) return;
  const auto [updates, prefixes] = std::exchange(stream.counters, {});
  round_.add(stream.messages, stream.clients);
  stream.messages.clear();
  for (const unsigned position : SetBits{stream.clients}) {
    bank_[position].counters->updates += updates;
    bank_[position].counters->prefixes += prefixes;
  }
  if (stream.adds) holdings_.add_to_counts(stream.clients, static_cast<std::ptrdiff_t>(prefixes));
}

void ClientWriter::hand_over() {
  for (const unsigned position : SetBits{open_}) hand_over(streams_[position]);
}

void ClientWriter::finish() {
  for (const unsigned position : SetBits{open_}) end_route(streams_[position]);
  hand_over();
  open_ = 0;
}

}  // namespace kestrel
