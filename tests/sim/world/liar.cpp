#include "sim/world/liar.hpp"

#include <ranges>

#include "catalogs/writer.hpp"

namespace kestrel::sim {

namespace {

using catalogs::Kind;

// After the router's last change of a route. A question is work, and promise 3 is for a mesh left
// in peace.
constexpr Duration time_of_whims = Seconds{30};

// So that the neighbor's monitor knows what has really arrived.
void falsify_transcript(Conduct conduct, Stream& stream, std::size_t position) {
  for (Transcript::Statement& said : stream.transcript.under_way | std::views::reverse) {
    if (said.end <= position) break;
    if (said.is_busy && conduct != Conduct::mute) {
      said.is_busy = said.begins_wave = conduct == Conduct::stalling;
      said.is_outside = false;
    }
    if (conduct == Conduct::lying) continue;
    said.questions.clear();
    said.replies_to_questions &= conduct == Conduct::stalling;
  }
}

std::uint8_t stage_told_by(Conduct conduct) {
  return conduct == Conduct::stalling ? 0 : catalogs::last_stage;
}

}  // namespace

void Liar::falsify(Conduct conduct, Stream& stream, std::size_t position) {
  falsify_transcript(conduct, stream, position);
  while (position < stream.transcript.parsed) {
    const Message message = frame_message(stream.from(position)).value().value();
    position += message.size();
    if (message.type != catalog_message_type) continue;
    for (catalogs::Fields fields{message.body}; !fields.done();) {
      std::uint8_t* start = &stream.bytes[position - stream.discarded - fields.rest().size()];
      const Kind kind = catalogs::read_record(fields).kind;
      if (kind == Kind::announce || kind == Kind::withdraw)
        whims_until_ = witness_.world.now() + time_of_whims;
      if (kind == Kind::marker && conduct != Conduct::mute) {
        std::ranges::copy(catalogs::marker_record(stage_told_by(conduct)), start);
        ++tally_.lies;
      } else if (kind == Kind::blame) {
        std::ranges::copy(conduct == Conduct::lying ? random_blame() : catalogs::blame_record(0),
                          start);
        ++tally_.lies;
      } else if (conduct != Conduct::lying &&
                 (kind == Kind::ask || kind == Kind::answer || kind == Kind::answer_route ||
                  (kind == Kind::wait && conduct == Conduct::mute))) {
        // An ASK about an unbound number is as long, and is ignored.
        std::ranges::copy(catalogs::ask_record(0xffff), start);
        ++tally_.lies;
      }
    }
  }
}

Buffer Liar::invent(Conduct conduct, Socket& socket) {
  Dice& dice = witness_.world.timing;
  Transcript& transcript = socket.out.transcript;
  std::set<Transcript::Question> numbers = std::exchange(transcript.asked_about, {});
  if (!transcript.offers_catalogs || !socket.in().transcript.offers_catalogs) return {};
  catalogs::Body records;
  const Instant now = witness_.world.now();
  if (conduct == Conduct::stalling) {
    if (!numbers.empty()) records = catalogs::wait_record(*numbers.begin());
    numbers.clear();
  } else if (Instant& next = next_whim_[socket.cable->to];
             next <= now && now < std::min(whims_until_, witness_.end_of_whims)) {
    next = now + dice.up_to(Seconds{3});
    records = catalogs::joined(random_blame(), catalogs::ask_record(dice.below(8)));
    numbers.insert(dice.below(8));
  }
  for (const Transcript::Question number : numbers) {
    catalogs::append(records,
                     number < Transcript::about_a_route
                         ? catalogs::answer_record(number)
                         : catalogs::answer_route_record(number - Transcript::about_a_route));
  }
  Buffer message;
  if (records.empty()) return message;
  ++tally_.lies;
  message.append(catalogs::joined(catalogs::Body(marker_size, 0xff),
                                  catalogs::number(header_size + records.size(), 2),
                                  catalogs::number(catalogs::message_type, 1), records));
  return message;
}

catalogs::Body Liar::random_blame() {
  Dice& dice = witness_.world.timing;
  const auto& contracts = witness_.relationships;
  const Asn member = std::next(contracts.begin(), dice.below(contracts.size()))->first.first;
  return catalogs::blame_record(dice.one_in(4) ? 4'000'000'000 : std::to_underlying(member),
                                dice.one_in(4) ? 1 : 0);
}

}  // namespace kestrel::sim
