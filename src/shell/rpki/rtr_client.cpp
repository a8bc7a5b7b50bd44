#include "shell/rpki/rtr_client.hpp"

#include <fmt/core.h>

#include <utility>

namespace kestrel::rpki {

enum class RtrClient::PduType : std::uint8_t {
  serial_notify = 0,
  serial_query = 1,
  reset_query = 2,
  cache_response = 3,
  ipv4_prefix = 4,
  ipv6_prefix = 6,
  end_of_data = 7,
  cache_reset = 8,
  router_key = 9,
  error_report = 10,
  aspa = 11,
};

enum class RtrClient::ErrorCode : std::uint16_t {
  corrupt_data = 0,
  internal_error = 1,
  no_data = 2,
  unsupported_version = 4,
  unsupported_type = 5,
  unexpected_version = 8,
  cache_shutdown = 13,
};

struct RtrClient::Pdu {
  std::uint8_t version;
  PduType type;
  std::uint16_t session;  // in an Error Report, the code; in an ASPA, flags and a zero
  Bytes body;
};

namespace {

constexpr std::size_t header_size = 8;
constexpr std::size_t longest_pdu = 65536;
constexpr Seconds connect_timeout{10};
constexpr Seconds answer_timeout{60};
// Far below the 600 s that §6 suggests: until the cache is back, new invalid routes get through.
constexpr Seconds longest_redial_delay{30};

Send encode(std::uint8_t version, std::uint8_t type, std::uint16_t session, const Buffer& body) {
  Buffer pdu;
  pdu.u8(version);
  pdu.u8(type);
  pdu.u16(session);
  pdu.u32(header_size + body.size());
  pdu.append(body.bytes());
  return {{pdu.bytes().begin(), pdu.bytes().end()}};
}

// Early drafts, which StayRTR 0.5 follows, leave the header's flags zero. The body starts with
// flags, a family and a count of providers, which now read as the customer of a withdrawal.
bool has_old_aspa_layout(Bytes body) {
  Reader reader{body};
  reader.u16();
  return body.size() == 8 + (std::size_t{4} * reader.u16());
}

}  // namespace

void RtrClient::time_passed(Instant now, RtrActions& out) {
  if (now >= expiry_) {
    drop_records(out);
    out.emplace_back(Expired{});
    // Differences are of no use without the records that they build on.
    if (state_ == State::synchronized || !batch_.replaces_all) fail("its data expired", now, out);
  }
  if (now < deadline_) return;
  if (state_ == State::idle) {
    state_ = State::connecting;
    deadline_ = now + connect_timeout;
    out.emplace_back(Dial{});
  } else if (state_ == State::synchronized) {
    query(false, now, out);
  } else {
    lost("the cache did not answer in time", now, out);
  }
}

void RtrClient::connected(Instant now, RtrActions& out) {
  offered_version_ = version_;
  version_agreed_ = false;
  has_synchronized_ = false;
  unread_.clear();
  query(true, now, out);
}

// §7: a cache may turn a newer query down without an Error Report. Caches follow different drafts
// of version 2, so that one is on trial until a whole transfer has worked.
bool RtrClient::is_version_on_trial() const {
  if (state_ != State::querying && state_ != State::receiving) return false;
  return offered_version_ == newest_version ? !has_synchronized_
                                            : offered_version_ > 0 && !version_agreed_;
}

void RtrClient::lost(std::string reason, Instant now, RtrActions& out) {
  if (is_version_on_trial()) {
    fall_back(std::move(reason), false, now, out);
  } else {
    fail(std::move(reason), now, out);
  }
}

// §6: this need not wait for the retry interval.
void RtrClient::fall_back(std::string reason, bool is_certain, Instant now, RtrActions& out) {
  const Fallback so_far = fallback_;
  const auto back_off = std::pair{redial_delay_, quick_redials_};
  fail(std::move(reason), now, out);
  version_ = offered_version_ - 1;
  fallback_ = so_far == Fallback::none && !is_certain ? Fallback::guessed : so_far;
  deadline_ = std::min(deadline_, now + Seconds{1});
  if (offered_version_ ==
      newest_version) {  // many caches lack it, and asking must cost them nothing
    deadline_ = now;
    std::tie(redial_delay_, quick_redials_) = back_off;
  }
}

void RtrClient::refuse_batch(std::string reason, Instant now, RtrActions& out) {
  if (expiry_ != never) expiry_ = expiry_before_batch_;
  redial_delay_ = longest_redial_delay;
  fail(std::move(reason), now, out);
}

void RtrClient::fail(std::string reason, Instant now, RtrActions& out) {
  if (state_ == State::idle) return;
  state_ = State::idle;
  version_ = newest_version;
  fallback_ = Fallback::none;
  batch_ = {};
  deadline_ = now + redial_delay_;
  quick_redials_ -= std::min(quick_redials_, redial_delay_);
  if (quick_redials_ == Seconds{0})
    redial_delay_ = std::min(2 * redial_delay_, longest_redial_delay);
  out.emplace_back(Close{std::move(reason)});
}

void RtrClient::query(bool everything, Instant now, RtrActions& out) {
  state_ = State::querying;
  deadline_ = now + answer_timeout;
  batch_ = {.replaces_all = everything};
  notified_serial_.reset();
  skipped_ = 0;
  have_aspas_changed_ = everything;
  Buffer body;
  if (everything) {
    session_.reset();
    aspas_.clear();
    provider_count_ = 0;
  } else {
    body.u32(serial_);
  }
  const PduType type = everything ? PduType::reset_query : PduType::serial_query;
  out.emplace_back(encode(version_, std::to_underlying(type), session_.value_or(0), body));
}

void RtrClient::drop_records(RtrActions& out) {
  expiry_ = never;
  out.emplace_back(RoaBatch{.replaces_all = true, .aspas = std::make_shared<ProviderSets>()});
}

void RtrClient::received(Bytes bytes, Instant now, RtrActions& out) {
  if (state_ == State::idle || state_ == State::connecting) return;
  unread_.append(bytes);
  Bytes rest = unread_.bytes();
  while (state_ != State::idle && rest.size() >= header_size) {
    Reader reader{rest};
    Pdu pdu{.version = reader.u8(), .type = PduType{reader.u8()}, .session = reader.u16()};
    const std::size_t length = reader.u32();
    if (length < header_size || length > longest_pdu) {
      report({ErrorCode::corrupt_data, "impossible PDU length; is this an RTR cache?"},
             rest.first(header_size), now, out);
      break;
    }
    if (rest.size() < length) break;
    pdu.body = reader.take(length - header_size);
    if (const Outcome fault = handle(pdu, now, out)) report(*fault, rest.first(length), now, out);
    rest = rest.subspan(length);
  }
  unread_.drop_front(unread_.size() - rest.size());
  if (state_ == State::receiving) deadline_ = now + answer_timeout;
}

RtrClient::Outcome RtrClient::handle(const Pdu& pdu, Instant now, RtrActions& out) {
  if (pdu.type == PduType::error_report) {
    handle_error_report(pdu, now, out);
    return {};
  }
  // §7: the first answer settles the version, and a notification before it is ignored.
  if (!version_agreed_ && pdu.type == PduType::serial_notify) return {};
  if (!std::exchange(version_agreed_, true)) version_ = std::min(version_, pdu.version);
  if (pdu.version != version_) return Fault{ErrorCode::unexpected_version, "wrong version"};

  const auto out_of_turn = [] { return Fault{ErrorCode::corrupt_data, "PDU out of turn"}; };
  const bool receiving = state_ == State::receiving;
  switch (pdu.type) {
    case PduType::serial_notify:
      return handle_notify(pdu, now, out);
    case PduType::cache_response:
      if (state_ != State::querying) return out_of_turn();
      state_ = State::receiving;
      if (!session_) session_ = pdu.session;
      return check_session(pdu, out);
    case PduType::ipv4_prefix:
      return receiving ? handle_prefix(pdu, Family::ipv4) : out_of_turn();
    case PduType::ipv6_prefix:
      return receiving ? handle_prefix(pdu, Family::ipv6) : out_of_turn();
    case PduType::end_of_data:
      return receiving ? handle_end_of_data(pdu, now, out) : out_of_turn();
    case PduType::cache_reset:
      if (state_ != State::querying || batch_.replaces_all) return out_of_turn();
      query(true, now, out);
      return {};
    case PduType::router_key:  // for BGPsec
      return {};
    case PduType::aspa:
      if (version_ == newest_version) return receiving ? handle_aspa(pdu) : out_of_turn();
      [[fallthrough]];
    default:
      return Fault{ErrorCode::unsupported_type, "unknown PDU type"};
  }
}

// §5.1.
RtrClient::Outcome RtrClient::check_session(const Pdu& pdu, RtrActions& out) {
  if (!session_ || pdu.session == *session_) return {};
  drop_records(out);
  return Fault{ErrorCode::corrupt_data, "unexpected session ID"};
}

RtrClient::Outcome RtrClient::handle_notify(const Pdu& pdu, Instant now, RtrActions& out) {
  if (pdu.body.size() != 4) return Fault{ErrorCode::corrupt_data, "malformed Serial Notify"};
  if (Outcome fault = check_session(pdu, out)) return fault;
  notified_serial_ = Reader{pdu.body}.u32();
  if (state_ == State::synchronized && notified_serial_ != serial_) query(false, now, out);
  return {};
}

RtrClient::Outcome RtrClient::handle_prefix(const Pdu& pdu, Family family) {
  Reader reader{pdu.body};
  const bool announced = (reader.u8() & 1U) != 0;
  const std::uint8_t length = reader.u8();
  const std::uint8_t max_length = reader.u8();
  reader.u8();
  const Address address{family, reader.take(address_size(family))};
  const Asn asn{reader.u32()};
  if (!reader.ok() || !reader.empty()) return Fault{ErrorCode::corrupt_data, "malformed prefix"};
  // Giving up the whole transfer for it would let every invalid route pass.
  if (length > max_length || max_length > address_bits(family)) {
    skip(fmt::format("the impossible record {}/{} with maximum length {} for AS {}",
                     to_string(address), length, max_length, std::to_underlying(asn)));
    return {};
  }
  if (batch_.changes.size() == max_rpki_records) {
    return Fault{ErrorCode::internal_error, fmt::format("more than {} records", max_rpki_records)};
  }
  batch_.changes.push_back({{Prefix{address, length}, max_length, asn}, announced});
  return {};
}

// The draft's §5.12. It ends the session for a faulty list of providers, which would cost the ROAs.
RtrClient::Outcome RtrClient::handle_aspa(const Pdu& pdu) {
  if (pdu.body.empty() || pdu.body.size() % 4 != 0)
    return Fault{ErrorCode::corrupt_data, "malformed ASPA"};
  const bool announced = (pdu.session & 0x100U) != 0;
  if (!announced && has_old_aspa_layout(pdu.body)) {
    skip("an ASPA record in the layout of an old draft");
    return {};
  }
  Reader reader{pdu.body};
  const Asn customer{reader.u32()};
  have_aspas_changed_ = true;
  if (const auto old = aspas_.extract(customer)) provider_count_ -= old.mapped().size();
  if (!announced) return {};
  if (reader.empty())
    skip(fmt::format("an ASPA record without providers for AS {}", std::to_underlying(customer)));
  for (; !reader.empty(); ++provider_count_) aspas_[customer].push_back(Asn{reader.u32()});
  if (provider_count_ <= max_rpki_records) return {};
  return Fault{ErrorCode::internal_error, fmt::format("more than {} providers", max_rpki_records)};
}

void RtrClient::skip(std::string description) {
  if (skipped_++ == 0) first_skipped_ = std::move(description);
}

RtrClient::Outcome RtrClient::handle_end_of_data(const Pdu& pdu, Instant now, RtrActions& out) {
  if (pdu.body.size() != (version_ == 0 ? 4 : 16)) {
    return Fault{ErrorCode::corrupt_data, "malformed End of Data"};
  }
  if (Outcome fault = check_session(pdu, out)) return fault;
  Reader reader{pdu.body};
  serial_ = reader.u32();
  // §6 has the defaults and the bounds. A cache may ask for an earlier expiry than it allows, but
  // one that writes 0 has left the timer unset.
  Seconds refresh{3600};
  Seconds lifetime{7200};
  if (version_ > 0) {
    if (const std::uint32_t asked = reader.u32()) refresh = Seconds{std::min(asked, 86400U)};
    reader.u32();  // the retry interval
    if (const std::uint32_t asked = reader.u32())
      lifetime = Seconds{std::clamp(asked, 2U, 172800U)};
  }
  state_ = State::synchronized;
  has_synchronized_ = true;
  deadline_ = now + std::min(refresh, lifetime / 2);
  const Instant old_expiry = std::exchange(expiry_, now + lifetime);
  redial_delay_ = Seconds{1};
  quick_redials_ = {};
  if (skipped_ > 0) {
    out.emplace_back(
        Skipped{fmt::format("skipped {}{}", first_skipped_,
                            skipped_ > 1 ? fmt::format(", and {} more", skipped_ - 1) : "")});
  }
  RoaBatch batch = std::exchange(batch_, {});
  // A version that was only guessed says nothing of the cache's ASPA records.
  if (have_aspas_changed_ && fallback_ != Fallback::guessed)
    batch.aspas = std::make_shared<const ProviderSets>(aspas_);
  if (batch.replaces_all || !batch.changes.empty() || batch.aspas) {
    expiry_before_batch_ = old_expiry;
    out.emplace_back(std::move(batch));
  }
  if (fallback_ == Fallback::guessed) {
    fail(fmt::format("it answers in version {}, so version 2 is tried once more", version_), now,
         out);
    fallback_ = Fallback::retrying;
  } else if (notified_serial_.value_or(serial_) != serial_) {
    query(false, now, out);
  }
  return {};
}

// §5.11: an Error Report is never answered with another.
void RtrClient::handle_error_report(const Pdu& pdu, Instant now, RtrActions& out) {
  const ErrorCode code{pdu.session};
  const bool names_version = code == ErrorCode::unsupported_version;
  const bool speaks_it = code == ErrorCode::no_data && pdu.version == offered_version_;
  const bool is_turned_down = names_version
                                  ? offered_version_ > 0
                                  : is_version_on_trial() && !speaks_it &&
                                        (offered_version_ == newest_version || pdu.version == 0);
  Reader reader{pdu.body};
  reader.take(reader.u32());
  const Bytes text = reader.take(reader.u32());
  constexpr std::size_t longest_text = 200;
  std::string reason = code == ErrorCode::no_data
                           ? "the cache has no data yet"
                           : fmt::format("the cache reported error {}", pdu.session);
  if (!text.empty()) reason += ": ";
  for (const std::uint8_t byte : text.first(std::min(text.size(), longest_text))) {
    reason += byte >= ' ' && byte <= '~' ? static_cast<char>(byte) : '?';
  }
  if (code == ErrorCode::cache_shutdown) drop_records(out);  // the draft's §8.6
  if (is_turned_down) {
    fall_back(std::move(reason), names_version, now, out);
  } else {
    fail(std::move(reason), now, out);
  }
}

void RtrClient::report(const Fault& fault, Bytes culprit, Instant now, RtrActions& out) {
  constexpr std::size_t longest_copy = 256;
  culprit = culprit.first(std::min(culprit.size(), longest_copy));
  if (PduType{culprit[1]} != PduType::error_report) {
    Buffer body;
    body.u32(culprit.size());
    body.append(culprit);
    body.u32(fault.reason.size());
    std::ranges::copy(fault.reason, body.extend(fault.reason.size()));
    out.emplace_back(encode(version_, std::to_underlying(PduType::error_report),
                            std::to_underlying(fault.code), body));
  }
  if (version_ == newest_version && is_version_on_trial()) {
    fall_back(fault.reason, true, now, out);
  } else {
    fail(fault.reason, now, out);
  }
}

}  // namespace kestrel::rpki
