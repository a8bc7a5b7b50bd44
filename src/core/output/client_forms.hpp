#pragma once

#include <memory_resource>

#include "core/base/folded_array.hpp"
#include "core/output/export_policy.hpp"

namespace kestrel {

// What has been worked out about offers for a route server's clients, so that no other bank and no
// later arrival works it out again. It is a cache, and may be emptied between any two rounds.
//
// A *form* is an offer as some clients are sent it. Its *key* stands for all that was done to it.
class ClientForms : private RowFollower {
 public:
  enum class Id : std::uint32_t { none };
  struct Form {
    std::uint64_t key = 0;
    Id older = Id::none;
    std::uint16_t room = 0;  // for prefixes in a message. Zero if the route is refused
    std::uint16_t lead_size = 0;
    std::uint16_t size = 0;
  };
  // One of a row's routes, as the client got it for whom the menu was made.
  struct Choice {
    std::uint64_t treatment = 0;  // what that client's policy did, in terms that hold for any bank
    Id form = Id::none;
    Slot source = local_slot;
    bool is_private = false;
    bool meets_only_broad_rules = false;  // of that client's (shared_rules.hpp)
    // Of `asns`: its path and those that it must not go to, and then those that it may go to.
    std::uint16_t barred_end = 0;
    std::uint16_t end = 0;
    const std::uint32_t* asns = nullptr;
  };
  // All that most clients need of a row's prefixes, in a few cache lines: those as they are sent,
  // and their first few routes, the best first. So sending a table reads no offer, page or rule.
  struct Menu {
    OfferId installed = OfferId::none;
    Id first_form = Id::none;  // to load ahead
    bool is_complete = false;  // there is no further route
    // Of the kind of client for whom it was made.
    std::uint64_t key = 0;
    std::uint64_t broad_key = 0;
    PrefixGroup ids;
    Bytes nlri;
    std::span<const Choice> choices;
    const Menu* next = nullptr;  // for the row's other prefixes
  };

  explicit ClientForms(Table& table) : table_{table} { table.rows.add_follower(*this); }

  // Null until it is needed.
  [[nodiscard]] const Menu* const& menu_of(RowId row) const { return menus_[row]; }
  const Menu*& edit_menu(RowId row) {
    with_menus_.add(row);
    return menus_[row];
  }
  // Call when the row's offers change.
  void forget_menu(RowId row) {
    if (menus_[row] != nullptr) menus_[row] = nullptr;
  }
  // A copy that lasts as long as the forms.
  template <typename T>
  std::span<T> keep(std::span<const T> values) {
    bytes_kept_ += values.size_bytes();
    T* const copy = std::pmr::polymorphic_allocator<T>{&kept_}.allocate(values.size());
    return {copy, std::uninitialized_copy(values.begin(), values.end(), copy)};
  }

  Id find(OfferId offer, std::uint64_t key);
  Id add(OfferId offer, std::uint64_t key, const ExportedRoute& route);
  [[nodiscard]] Form operator[](Id id) const {
    Form form;
    std::memcpy(&form, start_of(id) - sizeof(form), sizeof(form));
    return form;
  }
  [[nodiscard]] EncodedRoute bytes_of(Id id) const {
    const Form form = (*this)[id];
    return {{start_of(id), form.lead_size}, {start_of(id) + form.lead_size, form.size}};
  }
  void prefetch(Id id) const {
    if (id != Id::none) prefetch_bytes(start_of(id) - sizeof(Form), 96);
  }
  [[nodiscard]] bool are_alike(Id one, Id other) const;

  // Ends every Id and menu.
  void clear();
  // The same, if they have outgrown their share of memory.
  void trim();
  // Or if they were made under another policy, which no key stands for.
  void follow_policy(const std::shared_ptr<const ServerPolicy>& policy) {
    if (!are_equal(std::exchange(policy_, policy), policy)) clear();
  }
  // Call before offers' numbers are freed. Menus keep their forms.
  void forget_offers() { newest_ = {}; }

 private:
  [[nodiscard]] const std::uint8_t* start_of(Id id) const {
    return forms_.bytes().data() + std::to_underlying(id);
  }
  void fit(RowId end) override { menus_.grow_to(end); }
  void split(RowId from, RowId to) override {
    for (const RowId row : {from, to}) forget_menu(row);
  }
  void release_ids(RowId first, RowId end) override { menus_.release(first, end); }
  [[nodiscard]] bool may_merge(RowId /*row*/, RowId /*into*/) const override { return true; }
  void merged(RowId row, RowId into) override { split(row, into); }

  const Table& table_;
  std::shared_ptr<const ServerPolicy> policy_;
  FoldedArray<Id> newest_;  // by the offer's number
  Buffer forms_;            // each Form, and then its bytes
  ZeroedArray<const Menu*> menus_;
  RowSet with_menus_;  // and some that have lost theirs
  std::pmr::monotonic_buffer_resource kept_;
  std::size_t bytes_kept_ = 0;
};

}  // namespace kestrel
