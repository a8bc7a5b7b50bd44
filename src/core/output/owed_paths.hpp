#pragma once

#include <boost/container/flat_map.hpp>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

constexpr Duration between_waits = Milliseconds{300};

// What a question is known by: a path's number, or above those the serial of an ASK_ROUTE.
using QuestionId = std::uint32_t;
constexpr QuestionId route_question(std::uint16_t serial) { return QuestionId{1} << 16 | serial; }
constexpr bool is_route_question(QuestionId id) { return id >= route_question(0); }

// An ASK, an ANSWER or a WAIT.
inline Record record_about(RecordKind kind, QuestionId id) {
  const auto number = static_cast<std::uint16_t>(id);
  if (kind == RecordKind::answer && is_route_question(id))
    return {.kind = RecordKind::answer_route, .serial = number};
  return {.kind = kind, .path = number};
}

// The paths for which each of a bank's recipients is owed one kind of record. A hub can owe
// hundreds of thousands at once, so each is a bit.
class OwedPaths {
 public:
  [[nodiscard]] SlotMask recipients() const { return recipients_; }
  void add(unsigned position, QuestionId path) {
    paths_[position].add(path);
    recipients_ |= bit(position);
  }
  void clear(SlotMask among) {
    for (const unsigned position : SetBits{among & recipients_}) paths_.erase(position);
    recipients_ &= ~among;
  }
  [[nodiscard]] QuestionId first(unsigned position) const { return paths_.at(position).first(); }
  // Calls `visit(position, path)`.
  void for_each(SlotMask among, const auto& visit) const {
    for (const unsigned position : SetBits{among & recipients_})
      paths_.at(position).for_each(
          [&](auto path) { visit(position, static_cast<QuestionId>(path)); });
  }

 private:
  boost::container::flat_map<unsigned, RowSet> paths_;
  SlotMask recipients_ = 0;
};

}  // namespace kestrel
