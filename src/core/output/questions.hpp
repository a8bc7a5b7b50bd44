#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <queue>

#include "core/output/owed_paths.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Finds out whether paths still work, for our own holds and for neighbors who ask.
//
// We ask a path's source, which asks its own, up to the origin. An answer says: "all that I knew of
// this path when you asked has reached you". So the routes of a dead path are withdrawn before
// their answer comes. Each step leads to the path that this one was made from, so questions never
// go round in a circle. A route that has no path number is named by an example
// (route_examples.hpp).
class Questions {
 public:
  // A neighbor, and a question of its own or of ours.
  struct Party {
    Slot slot = local_slot;
    QuestionId path = 0;

    auto operator<=>(const Party&) const = default;
  };
  struct Senders {
    std::function<void(RecordKind, Party)> by_number;
    std::function<void(Slot, const Record&)> by_example;
  };
  struct Events {
    Senders send;
    // These rows have waited for the path, or did at some time.
    std::function<void(OfferNumber, std::span<const RowId>)> vouched_for;
  };
  // What keeps back the answers for a path that some of our routes have left.
  enum class Bar : std::uint8_t { held, staying };

  Questions(const Table& table, Events events) : table_{table}, events_{std::move(events)} {}

  // Until its session ends, it takes ASK_ROUTE.
  void allow_examples(Slot slot) { neighbor_at(slot).takes_examples = true; }
  [[nodiscard]] bool can_ask_about(OfferId id) const {
    return (is_named(id) && has_number(id)) || can_ask_by_example(id);
  }
  // Some neighbor may be waiting for an answer about it.
  [[nodiscard]] bool is_open(OfferId id) const { return paths_.contains(number_of(id)); }
  // False if an answer has come lately. Otherwise cease_waiting() must follow.
  bool wait_for(OfferId id, RowId row, Instant now);
  // A row that waits has split.
  void wait_too(OfferId id, RowId row);
  void cease_waiting(OfferId id) { --paths_[number_of(id)].waiting; }
  void bar(OfferId id, Bar bar, int rows);
  // Neighbors may know a route that stays by the path of the one that it replaced, since an import
  // rule changes nothing that they see.
  void note_heir(OfferId id, OfferId heir) { paths_[number_of(id)].heir = heir; }

  // `id` is the route that the asker means, or `none` if there is nobody to ask about that.
  void take_question(Party asker, OfferId id, std::optional<RouteExample> example = {});
  void take_answer(Party source, Instant now);
  void take_wait(Slot source, Instant now);
  // Call when its state changes. No answer will come over a link that is cut.
  void reconsider(Slot source);
  void remove_neighbor(Slot slot);
  // Call when all is decided. `timer` stands in for a source that cannot be asked. Says when to
  // call again.
  Instant run(Instant now, Duration timer);
  [[nodiscard]] bool owes_answers() const { return askers_ != 0; }
  void for_each_asker(const auto& visit) const {
    for (const auto& [number, path] : paths_) {
      std::ranges::for_each(path.askers, visit);
      std::ranges::for_each(path.barred, visit);
    }
  }

 private:
  using Parties = boost::container::small_vector<Party, 2>;
  struct Path {
    std::uint32_t waiting = 0;
    std::array<std::uint32_t, 2> bars{};
    Instant ask_at;            // for those rows
    Instant asked_at = never;  // until it is answered
    Instant good_until = Instant::min();
    Instant barred_at;
    Instant first_look = Instant::min();  // in a lull
    Instant wakes_at = never;
    bool is_sent = false;      // at `asked_at`. If not, a timer stands in for the answer
    bool is_answered = false;  // since it was last attended to
    OfferId heir = OfferId::none;
    std::unique_ptr<RouteExample> example;  // set if it is to be asked about by that
    std::vector<RowId> rows;
    Parties askers;
    Parties barred;  // whose answers wait only for the bars
  };

  using Numbers = boost::container::small_vector<OfferNumber, 2>;
  struct Neighbor {
    boost::unordered_flat_map<QuestionId, Numbers> asked;
    Instant last_sign = Instant::min();  // an answer or a WAIT
    bool is_mute = false;                // it has let a wait run out, and given no sign since
    bool takes_examples = false;
    std::uint16_t last_serial = 0;  // of our ASK_ROUTE
    std::uint32_t examples = 0;     // its paths that have one
    QuestionId last_question = 0;
    std::uint32_t owed_answers = 0;
    std::uint32_t owed_route_answers = 0;  // of those
  };

  Neighbor& neighbor_at(Slot slot);
  [[nodiscard]] bool has_number(OfferId id) const {
    return table_.source_of(id).takes_catalogs &&
           table_.offers.path_number(id) != OfferStore::no_path_number;
  }
  [[nodiscard]] bool can_ask_by_example(OfferId id) const;
  void set_example(OfferId id, Path& path, const RouteExample& example);
  void send_question(OfferId id, const Path& path);
  void purge(Instant now);
  [[nodiscard]] bool is_staying(const Path& path) const;
  Instant send_waits(Instant now);
  void attend_to(OfferNumber number, Instant now, Duration timer);
  Instant ask(OfferNumber number, Path& path, Instant now, Duration timer);
  Instant answer(Path& path, const Source& source, Instant now);

  const Table& table_;
  Events events_;
  boost::unordered_flat_map<OfferNumber, Path> paths_;
  std::vector<Neighbor> neighbors_;         // by slot
  Instant last_progress_ = Instant::min();  // a new question or its answer, from anyone
  std::vector<OfferNumber> due_;
  using Alarm = std::pair<Instant, OfferNumber>;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  std::size_t askers_ = 0;
  Instant last_wait_ = Instant::min();
  bool has_new_questions_ = false;
  Instant next_waits_ = never;
  Instant next_purge_;
};

}  // namespace kestrel
