#include "sim/model/own_catalogs.hpp"

#include "sim/catalog_messages.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::sim {
namespace {

constexpr ConnectionId only_line{0};

Config twin_of(const Config& config) {
  const SessionConfig listener{.address = Address::ipv4(1), .asn = Asn{1}, .hold_time = Seconds{0}};
  return {.asn = Asn{1},
          .id = RouterId{2},
          .originated = config.originated,
          .neighbors = {{.name = "listener", .session = listener, .passive = true}}};
}

}  // namespace

OwnCatalogs::OwnCatalogs() = default;
OwnCatalogs::~OwnCatalogs() = default;

void OwnCatalogs::follow(const Config& config, Instant now, catalogs::Library& library) {
  if (twin_ ? twin_->router.config().originated == config.originated : config.originated.empty()) {
    return;
  }
  if (twin_) {
    twin_->advance(now - followed_at_);  // in which it forgets catalogs, as the router did
    twin_->router.reconfigure(std::make_shared<const Config>(twin_of(config)), twin_->now);
    twin_->run();
  } else {
    twin_ = std::make_unique<ScriptedRouter>(twin_of(config));
    twin_->establish(0, twin_->open_with_catalogs(0));
  }
  followed_at_ = now;
  twin_->advance(Milliseconds{10});
  fetch(library);
}

void OwnCatalogs::fetch(catalogs::Library& library) {
  using enum catalogs::Kind;
  std::map<std::uint16_t, std::uint16_t> serials;
  while (!twin_->line(only_line).sent.empty()) {
    twin_->take_sent(only_line, [&](const Message& message) {
      if (message.type != catalog_message_type) return;
      for (const catalogs::Record& record : catalogs::read_records(message.body)) {
        if (record.kind == name) serials[record.number] = record.serial;
        if (record.kind == body) library.add(record.bytes);
        if (record.kind != name && record.kind != body) continue;
        twin_->send(
            only_line, catalog_message_type,
            reply_record(record.kind == name ? want : have, record.number, serials[record.number]));
      }
    });
  }
}

}  // namespace kestrel::sim
