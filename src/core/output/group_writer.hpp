#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/output/recipients.hpp"
#include "core/wire/group_messages.hpp"

namespace kestrel {

// Writes the messages of route groups for one bank. Our pages are the groups, so all that it keeps
// is one bit for each recipient and prefix: whether that place is defined. A definition always has
// the prefix's label.
class GroupWriter {
 public:
  GroupWriter(const Table& table, const Recipients& recipients)
      : table_{table}, recipients_{recipients} {}

  void add_recipient(unsigned position, std::uint32_t limit);
  void remove_recipient(unsigned position);
  // Those who take route groups.
  [[nodiscard]] SlotMask takers() const { return takers_; }

  // Adds prefixes to the route being announced. Returns the takers for whom it could. `holders`
  // have routes for all of them.
  SlotMask announce(PrefixGroup group, bool is_labelled, SlotMask takers, SlotMask holders);
  // Starts loading what announce() reads for takers that hold no route.
  void prefetch(PageId page, SlotMask takers) const;
  // They may now hold routes for prefixes that have no place.
  void note_placeless(SlotMask takers) { holding_only_places_ &= ~takers; }
  // Those for whom it has prefixes.
  [[nodiscard]] SlotMask awaiting_route() const { return awaiting_route_; }
  // Says what that route is, to recipients of one kind.
  void end_route(const ExportedRoute& route, Family family, bool is_labelled, SlotMask takers);
  // Returns the prefixes that it cannot withdraw, since they have no place. The recipient
  // must hold them all.
  PrefixMask withdraw(PrefixGroup group, unsigned position);
  // Hands the messages to the recipients.
  void finish();
  [[nodiscard]] SlotMask has_messages() const { return has_messages_; }
  // The most that one recipient will be handed.
  [[nodiscard]] std::size_t fullest() const { return fullest_; }

  // These prefixes are about to lose their ids, or have got a label. Call it only after finish().
  void forget(PrefixGroup group);

 private:
  static constexpr std::size_t pages_in_a_chunk = 64;

  struct Taker {
    [[nodiscard]] const PrefixMask* find(PageId page) const {
      const std::size_t chunk = page / pages_in_a_chunk;
      if (chunk >= defined.size() || !defined[chunk]) return nullptr;
      return &(*defined[chunk])[page % pages_in_a_chunk];
    }
    [[nodiscard]] PrefixMask defined_in(PageId page) const {
      const PrefixMask* found = find(page);
      return found == nullptr ? 0 : *found;
    }
    void toggle(PrefixGroup group);
    void end_definitions();

    std::vector<std::unique_ptr<std::array<PrefixMask, pages_in_a_chunk>>> defined;
    std::size_t room = 0;  // for more places
    std::vector<Reference> announced;
    std::vector<Reference> withdrawn;
    // They all go first, so that the recipient can take in many together.
    Buffer definitions;
    PrefixGroup to_define;  // rows of one page make one definition
    Buffer messages;
    std::optional<std::size_t> open_definitions;  // where that message starts
  };

  void define(PrefixGroup group, Taker& taker);
  void write_definition(Taker& taker);
  void refer_to(PrefixGroup group, unsigned count, unsigned position,
                std::vector<Reference>& references);

  const Table& table_;
  const Recipients& recipients_;
  std::vector<Taker> by_position_;
  SlotMask takers_ = 0;
  SlotMask holding_only_places_ = 0;  // so their bits need not be read for a route that they hold
  SlotMask awaiting_route_ = 0;
  SlotMask has_messages_ = 0;
  std::size_t fullest_ = 0;
  PrefixGroup last_defined_;  // what `definition_` is for
  Buffer definition_;
  Buffer nlri_;
  Buffer labels_;
  Buffer specimen_;
};

}  // namespace kestrel
