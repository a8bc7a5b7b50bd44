#pragma once

#include "core/table/table.hpp"

// The one exception to the decision: a drained route has preference 0, but for the first steps of
// the drain it stays installed where leaving it would lose packets (journal/bugs/158). Only a route
// that is installed stays, so one that has yielded cannot return and make the AS oscillate.

namespace kestrel {

inline bool lingers(const Table& table, OfferId offer) {
  return offer != OfferId::none && table.offers[offer].assessment().linger != Linger::no;
}

// One of our routers has moved. Packets on their way to it must not be sent back.
bool shows_a_move(const Table& table, OfferId offer, OfferId drained);

// `best` is the decision's choice, and `installed` the column whose source had the installed route.
Column linger_or(const Table& table, std::span<const std::uint32_t> offers, Column installed,
                 Column best);

}  // namespace kestrel
