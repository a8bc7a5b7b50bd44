#pragma once

#include "core/flowspec/match.hpp"

// Rules in UPDATEs (RFC 8955 §4).

namespace kestrel::flow {

struct Listing {
  Family family{};
  std::vector<Match> matches;
  const char* fault = nullptr;  // of a malformed rule. There are then no matches
};

// Reads the value of MP_REACH_NLRI or MP_UNREACH_NLRI. It is empty for other families than these.
Listing read_listing(Bytes value, bool is_reach, PerFamily<bool> families);

// False, with nothing written, if the message would be longer than the limit.
bool encode_announcement(const Match& match, Bytes attributes, std::size_t limit, Buffer& out);
void encode_withdrawal(const Match& match, Buffer& out);
void encode_end_of_rib(Family family, Buffer& out);

}  // namespace kestrel::flow
