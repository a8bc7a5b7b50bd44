#pragma once

#include <nettle/sha2.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <vector>

// The terms of docs/catalogs.md.

namespace catalogs {

using Body = std::vector<std::uint8_t>;
using View = std::span<const std::uint8_t>;

inline constexpr std::uint8_t capability_code = 239;
inline constexpr std::array<std::uint8_t, 5> capability_value{'K', 'R', 'G', 'P', 3};
inline constexpr std::uint8_t message_type = 240;

inline constexpr std::size_t most_entries = 4096;
inline constexpr std::size_t block_size = 64;
inline constexpr std::size_t longest_body = 60'000;
inline constexpr std::size_t longest_label = 32;
inline constexpr std::uint32_t tail_mark = 0xffffffff;
inline constexpr std::size_t longest_tail = 32;
inline constexpr std::size_t longest_specimen = 1024;

enum class Kind : std::uint8_t {
  name = 1,
  want,
  body,
  have,
  refuse,
  forget,
  path,
  announce,
  withdraw,
  blame,
  ask,
  answer,
  wait,
  sync,
  synced,
  ask_route,
  answer_route,
  loss,
  marker
};

inline constexpr std::uint8_t last_stage = 6;  // "done"

// The second capability has the same code, these bytes and then two bytes of features.
inline constexpr std::array<std::uint8_t, 4> features_magic{'K', 'R', 'F', 'T'};
inline constexpr std::uint16_t route_questions = 1;
inline constexpr std::uint16_t losses = 2;
inline constexpr std::uint16_t markers = 4;

inline std::uint16_t features_in(View value) {
  const bool is_ours = value.size() >= 6 && std::ranges::equal(value.first(4), features_magic);
  return is_ours ? value[4] << 8 | value[5] : 0;
}

inline bool is_allowed(Kind kind, std::uint16_t features) {
  if (kind == Kind::marker) return (features & markers) != 0;
  return kind <= Kind::synced || (features & (kind == Kind::loss ? losses : route_questions)) != 0;
}

enum class Family : std::uint8_t { ipv4 = 1, ipv6 };

using Label = std::vector<std::uint32_t>;

struct Entry {
  Body prefix;  // as in an UPDATE
  Label label;  // its communities
  std::vector<std::uint32_t> tail;
};

struct Catalog {
  Family family = Family::ipv4;
  std::vector<Entry> entries;
};

struct Name {
  Family family = Family::ipv4;
  std::uint16_t count = 0;
  std::array<std::uint8_t, SHA256_DIGEST_SIZE> digest{};

  auto operator<=>(const Name&) const = default;
};

// The body need not be sound.
inline Name name_of(View body) {
  Name name;
  if (body.size() >= 3)
    name = {Family{body[0]}, static_cast<std::uint16_t>(body[1] << 8 | body[2])};
  sha256_ctx context{};
  sha256_init(&context);
  if (!body.empty()) sha256_update(&context, body.size(), body.data());
  sha256_digest(&context, name.digest.size(), name.digest.data());
  return name;
}

enum class Form : std::uint8_t { these, all_but, words };

struct Set {
  Form form = Form::all_but;
  std::vector<std::uint64_t> items;  // entry numbers, or words
};

// A rule of the page is broken.
struct Breach : std::runtime_error {
  using runtime_error::runtime_error;
};

// The sender did not wait for a reply. The receiver cannot always tell.
struct OutOfTurn : Breach {
  using Breach::Breach;
};

template <typename Error = Breach>
void require(bool holds, const char* otherwise) {
  if (!holds) throw Error{otherwise};
}

}  // namespace catalogs
