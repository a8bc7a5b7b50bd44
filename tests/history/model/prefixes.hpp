#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>

#include "model/system.hpp"

namespace history {

using PrefixId = std::uint32_t;
enum class Family : std::uint8_t { ipv4 = 4, ipv6 = 6 };

// A run of prefixes as BGP writes them: a length, then that many bits.
struct Nlri {
  Family family;
  ByteView bytes;
};

// Numbers the prefixes of a campaign from 0.
class Prefixes {
 public:
  PrefixId add(const std::string& text);
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] const std::string& text(PrefixId id) const { return entries_[id].text; }
  [[nodiscard]] Nlri nlri(PrefixId id) const { return {entries_[id].family, entries_[id].bytes}; }
  [[nodiscard]] std::optional<PrefixId> find(Nlri one) const;
  // Appends each prefix's number. Throws on a prefix that is cut short or that nobody has.
  void decode(Nlri run, std::vector<PrefixId>& ids) const;

  // Leaves all but about one prefix in `count` unjudged. `kept` is among those that are judged.
  void sample(unsigned count, PrefixId kept);
  [[nodiscard]] bool is_sampled() const { return sample_ > 1; }
  [[nodiscard]] bool is_judged(PrefixId id) const { return !is_sampled() || judged_[id]; }
  // Appends those of a run that are judged, or would be if anybody had them.
  void copy_judged(ByteView run, Bytes& to) const;

 private:
  [[nodiscard]] std::size_t lot_of(ByteView one) const;

  struct Entry {
    std::string text;
    Family family;
    Bytes bytes;
  };
  std::vector<Entry> entries_;
  std::vector<std::uint64_t> packed_;  // by number; all ones for a long prefix
  boost::unordered_flat_map<std::uint64_t, PrefixId> short_ids_;  // up to 56 bits, packed
  boost::unordered_flat_map<Bytes, PrefixId> long_ids_;
  unsigned sample_ = 1;
  std::size_t judged_lot_ = 0;
  std::vector<bool> judged_;
};

}  // namespace history
