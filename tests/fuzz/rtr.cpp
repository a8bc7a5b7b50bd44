// What an RPKI cache sends. The input is pieces, each after a byte with its length; an empty piece
// lets time pass.

#include "fuzz/fuzzing.hpp"
#include "shell/rpki/rtr_client.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) {
  using State = rpki::RtrClient::State;
  rpki::RtrClient client;
  rpki::RtrActions actions;
  Instant now;
  for (Reader reader{input}; !reader.empty();) {
    const Bytes piece = take_up_to(reader, reader.u8());
    if (piece.empty() || client.state() == State::idle) {
      now = std::max(now, client.next_deadline());
      client.time_passed(now, actions);
    }
    if (client.state() == State::connecting) client.connected(now, actions);
    if (client.state() != State::idle) client.received(piece, now, actions);
    require(client.next_deadline() != never, "it never waits for ever");
  }
  std::vector<Roa> records;
  for (rpki::RtrAction& action : actions) {
    auto* batch = std::get_if<rpki::RoaBatch>(&action);
    if (batch == nullptr) continue;
    for (const auto& [customer, providers] : batch->aspas ? *batch->aspas : rpki::ProviderSets{})
      require(!providers.empty(), "an ASPA record has a provider");
    apply_batch(std::move(*batch), records);
  }
  const RoaTable table{records};
  for (const Roa& roa : records) {
    const Validity right = roa.asn == Asn{0} ? Validity::invalid : Validity::valid;
    require(table.validate(roa.prefix, roa.asn) == right, "a record validates its own route");
  }
}

}  // namespace kestrel::fuzz
