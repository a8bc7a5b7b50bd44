#include "core/output/client_forms.hpp"

namespace kestrel {
namespace {

// An offer with more forms has some for single clients, which are seldom asked for again.
constexpr unsigned most_forms_searched = 8;
constexpr std::size_t least_share = 256 << 10;
constexpr std::size_t usual_share = 1 << 20;
constexpr std::size_t largest_share = 1 << 30;

}  // namespace

ClientForms::Id ClientForms::find(OfferId offer, std::uint64_t key) {
  Id id = newest_[number_of(offer)];
  for (unsigned searched = 0; id != Id::none && searched < most_forms_searched; ++searched) {
    if ((*this)[id].key == key) return id;
    id = (*this)[id].older;
  }
  return Id::none;
}

ClientForms::Id ClientForms::add(OfferId offer, std::uint64_t key, const ExportedRoute& route) {
  const EncodedRoute encoded = route.room() == 0 ? EncodedRoute{} : route.message().encoded();
  Id& newest = newest_.edit(number_of(offer));
  const Form form{key, newest, static_cast<std::uint16_t>(route.room()),
                  static_cast<std::uint16_t>(encoded.mp_reach_lead.size()),
                  static_cast<std::uint16_t>(encoded.attributes.size())};
  std::memcpy(forms_.extend(sizeof(form)), &form, sizeof(form));
  newest = static_cast<Id>(forms_.size());
  forms_.append(encoded.mp_reach_lead);
  forms_.append(encoded.attributes);
  return newest;
}

bool ClientForms::are_alike(Id one, Id other) const {
  if (one == other || one == Id::none || other == Id::none) return one == other;
  return std::ranges::equal(bytes_of(one).attributes, bytes_of(other).attributes) &&
         std::ranges::equal(bytes_of(one).mp_reach_lead, bytes_of(other).mp_reach_lead);
}

// Half of the budget's share, since buffers grow by doubling.
void ClientForms::trim() {
  const std::size_t share = std::min({std::max(3 * table_.offers.bytes(), usual_share),
                                      table_.budget.share(Scratch::forms) / 2, largest_share});
  if (forms_.size() + bytes_kept_ + newest_.folded_bytes() > std::max(share, least_share)) clear();
  newest_.keep_open(std::max(table_.budget.share(Scratch::forms), least_share) / 8);
}

void ClientForms::clear() {
  newest_ = {};
  forms_ = {};
  if (std::exchange(bytes_kept_, 0) == 0) return;
  kept_.release();
  std::exchange(with_menus_, {}).for_each([this](RowId row) { forget_menu(row); });
}

}  // namespace kestrel
