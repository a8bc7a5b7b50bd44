#include "core/output/client_rules.hpp"

#include "core/policy/fingerprint.hpp"
#include "core/policy/screen.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {
namespace {

// A key is the sum of such terms and of screens' identities.
enum class Term : std::uint8_t { dialect, label, prepends, next_hop, prefix_class };

std::uint64_t term(Term kind, const auto&... values) {
  Fingerprint hash;
  hash.add(kind, values...);
  return hash.value();
}

std::uint64_t hash_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// False unless it has a short list that a prefix must be in.
bool add_needed_prefixes(const Screen& screen, PrefixList::Builder& named) {
  constexpr std::size_t longest_list = 256;
  const auto found = std::ranges::find_if(screen.on_prefix, [](const Condition* condition) {
    return condition->expected && condition->list()->size() <= longest_list;
  });
  if (found == screen.on_prefix.end()) return false;
  for (const PrefixRange& range : (*found)->list()->ranges()) named.add(range);
  return true;
}

}  // namespace

struct ClientRules::SharedScreen {
  SlotMask clients = 0;
  ClientForms::ScreenMask bit = 0;
  Screen tests;
  bool needs_named_prefix = false;
};

ClientRules::ClientRules(const Table& table, const Recipients& bank, ClientForms& forms)
    : table_{table}, bank_{bank}, forms_{forms} {}
ClientRules::~ClientRules() = default;

void ClientRules::add(unsigned position, const ExportProfile& profile) {
  if (position >= profiles_.size()) profiles_.resize(position + 1);
  profiles_[position] = profile;
  clients_ |= bit(position);
  indexed_in_ = 0;
}

void ClientRules::index() {
  indexed_in_ = forms_.era();
  dialects_.clear();
  screens_.clear();
  likeness_ = {};
  named_asns_.reset();
  boost::unordered_flat_map<std::pair<std::uint64_t, const RoaTable*>, std::size_t> places;
  for (SlotMask left = clients_, kind = 0; left != 0; left &= ~kind) {
    const ExportProfile& profile = profiles_[lowest_bit(left)];
    keep_alike(kind = left, [&](unsigned at) { return profiles_[at].encodes_like(profile); });
    const std::uint64_t key = term(Term::dialect, forms_.number_of_dialect(profile));
    const auto dialect = std::ranges::find(dialects_, key, &Lot::key);
    (dialect == dialects_.end() ? dialects_.emplace_back(0, key) : *dialect).clients |= kind;
    if (!profile.filter) continue;
    for (Screen& screen : profile.filter->screens()) {
      for (const std::uint32_t asn : screen.needs_one_of) named_asns_.set(asn % named_asns_.size());
      const auto [place, is_new] = places.try_emplace(
          {screen.identity, screen.needs_class ? profile.roas.get() : nullptr}, screens_.size());
      if (is_new)
        screens_.push_back({0, forms_.bit_for_screen(screen.identity), std::move(screen)});
      screens_[place->second].clients |= kind;
    }
  }
  PrefixList::Builder named;
  // A screen with a bit is tested only once for all banks.
  for (SharedScreen& screen : screens_)
    screen.needs_named_prefix = screen.bit == 0 && add_needed_prefixes(screen.tests, named);
  named_prefixes_ = PrefixList{std::move(named)};
}

std::span<const ClientRules::Lot> ClientRules::sort(OfferId offer, const Steering& steering,
                                                    RowId row, PrefixGroup& ids, SlotMask clients) {
  if (indexed_in_ != forms_.era()) index();
  Route route{offer, row, ids};
  const Offer stored = table_.offers[offer];
  std::uint64_t key = std::to_underlying(family_of(offer));  // the part that is the same for all
  if (stored.is_labelled()) {
    narrow_to_labels(table_, row, route.ids);
    route.label = label_of(table_, offer, first_of(ids));
    if (stored.is_tailed()) clients &= ~bank_.on_tail(route.label);
    key += term(Term::label, hash_of(route.label));
  }
  lots_.clear();
  for (const Lot& dialect : dialects_) {
    if ((dialect.clients & clients) != 0)
      lots_.push_back({dialect.clients & clients, dialect.key + key});
  }
  for (unsigned count = 1; steering.has_prepends() && count <= most_control_prepends; ++count)
    divide(steering.with_prepends(count), term(Term::prepends, count));
  if (!stored.assessment().is_served) divide_by_next_hop(family_of(offer), clients);

  ClientForms::ScreenMask failed = forms_.notes_on(offer).failed | forms_.failed_by(row);
  ClientForms::ScreenMask passed = 0;
  SlotMask by_class = 0;
  effort::spend(2 + screens_.size() / 8);
  for (const SharedScreen& screen : screens_) {
    if ((screen.clients & clients) == 0 || (screen.bit & failed) != 0) continue;
    if (!passes(screen, route)) {
      failed |= screen.bit;
      continue;
    }
    divide(screen.clients, screen.tests.identity);
    if (screen.tests.needs_class) {
      by_class |= screen.clients;
    } else {
      passed |= screen.bit;
    }
  }
  for (Lot& lot : lots_) lot.form = form_for(lot, (lot.clients & by_class) != 0, steering, route);
  ids = route.ids;
  if (!lots_.empty()) last_treatment_ = {lots_.front().key - key, failed, passed};
  return lots_;
}

SlotMask ClientRules::treating_alike(const Treatment& treatment,
                                     std::span<const std::uint32_t> path, SlotMask clients) {
  if (indexed_in_ != forms_.era()) index();
  if (treatment != likeness_.treatment) find_likeness(treatment);
  clients &= likeness_.clients;
  const auto may_be_named = [this](std::uint32_t asn) {
    return named_asns_[asn % named_asns_.size()];
  };
  if (likeness_.undecided.empty() ||
      (likeness_.need_named_asns && std::ranges::none_of(path, may_be_named)))
    return clients;
  attributes_.path.resize(path.size());
  std::ranges::transform(path, attributes_.path.begin(),
                         [](std::uint32_t asn) { return Asn{asn}; });
  const auto holds = [this](const Condition* condition) {
    return condition->holds_for(attributes_, table_.sources[local_slot].asn);
  };
  for (const SharedScreen* screen : likeness_.undecided) {
    if ((screen->clients & clients) != 0 && std::ranges::all_of(screen->tests.on_path, holds))
      clients &= ~screen->clients;
  }
  return clients;
}

void ClientRules::find_likeness(const Treatment& treatment) {
  likeness_.treatment = treatment;
  likeness_.undecided.clear();
  likeness_.need_named_asns = true;
  lots_ = dialects_;
  effort::spend(screens_.size() / 8);
  for (const SharedScreen& screen : screens_) {
    if ((screen.bit & treatment.passed) != 0) {
      divide(screen.clients, screen.tests.identity);
    } else if ((screen.bit & treatment.failed) == 0) {
      likeness_.undecided.push_back(&screen);
      likeness_.need_named_asns &= !screen.tests.needs_one_of.empty();
    }
  }
  const auto found = std::ranges::find(lots_, treatment.key, &Lot::key);
  likeness_.clients = found == lots_.end() ? 0 : found->clients;
}

void ClientRules::divide(SlotMask clients, std::uint64_t difference) {
  effort::spend(lots_.size() / 8);
  for (std::size_t at = 0, count = lots_.size(); at < count; ++at) {
    const Lot lot = lots_[at];
    if ((lot.clients & clients) == 0) continue;
    if ((lot.clients & ~clients) != 0) lots_.push_back({lot.clients & ~clients, lot.key});
    lots_[at] = {lot.clients & clients, lot.key + difference};
  }
}

void ClientRules::divide_by_next_hop(Family family, SlotMask clients) {
  for (SlotMask alike = 0; clients != 0; clients &= ~alike) {
    const std::optional<NextHop> ours =
        keep_alike(alike = clients, [&](unsigned at) { return profiles_[at].next_hop[family]; });
    std::array<std::uint8_t, 2 * address_size(Family::ipv6)> bytes{};
    if (ours) ours->write_to(bytes.data());
    divide(alike, term(Term::next_hop, bytes));
  }
}

bool ClientRules::may_have_named_prefix(Route& route) const {
  if (!route.has_named_prefix) {
    bool is_found = false;
    effort::spend(effort::Steps{4} * count_bits(route.ids.prefixes));
    for (const unsigned place : SetBits{route.ids.prefixes})
      is_found |=
          named_prefixes_.contains(table_.prefixes.prefix(prefix_id(route.ids.page, place)));
    route.has_named_prefix = is_found;
  }
  return *route.has_named_prefix;
}

bool ClientRules::passes(const SharedScreen& screen, Route& route) {
  if (screen.needs_named_prefix && !may_have_named_prefix(route)) return false;
  const Screen& tests = screen.tests;
  const Offer stored = table_.offers[route.offer];
  const auto holds = [&](const Condition* condition) {
    const Attributes& attributes = attributes_of(route);
    return condition->holds_for(
        attributes, table_.sources[local_slot].asn,
        {.learned_next_hop = &attributes.next_hop, .giver = table_.giver_of(route.offer)});
  };
  // Only a client's route reaches the filter with all its communities.
  if (!std::ranges::all_of(tests.on_path, holds) ||
      (stored.assessment().is_served && !std::ranges::all_of(tests.on_other_attributes, holds))) {
    if (!stored.is_labelled()) forms_.notes_on(route.offer).failed |= screen.bit;
    return false;
  }
  if (tests.on_prefix.empty()) return true;
  const bool is_listed = keep_alike(route.ids.prefixes, [&](unsigned place) {
    const Prefix prefix = table_.prefixes.prefix(prefix_id(route.ids.page, place));
    effort::spend(4);
    return std::ranges::all_of(tests.on_prefix, [&](const Condition* condition) {
      return condition->list()->contains(prefix) == condition->expected;
    });
  });
  if (!is_listed && count_bits(route.ids.prefixes) == table_.rows.size_of(route.row))
    forms_.failed_by(route.row) |= screen.bit;
  return is_listed;
}

ClientForms::Id ClientRules::form_for(Lot lot, bool needs_class, const Steering& steering,
                                      Route& route) {
  const ExportProfile& profile = profiles_[lowest_bit(lot.clients)];
  const auto class_of = [&](unsigned place) {
    return profile.classify(table_.prefixes.prefix(prefix_id(route.ids.page, place)),
                            attributes_of(route));
  };
  if (needs_class) {
    // Each filter has its own meaning for the bits.
    const PrefixClass its = keep_alike(route.ids.prefixes, class_of);
    lot.key += term(Term::prefix_class, profile.filter->fingerprint(), its.tests_passed,
                    its.awaits_validation, its.is_valid_as_request);
  }
  ClientForms::Id form = forms_.find(route.offer, lot.key);
  if (form == ClientForms::Id::none) {
    exported_.encode(table_, route.offer, family_of(route.offer), profile,
                     class_of(lowest_bit(route.ids.prefixes)), route.label,
                     steering.prepends_for(lowest_bit(lot.clients)));
    form = forms_.add(route.offer, lot.key, exported_);
  }
  const std::size_t room = forms_[form].room;
  const auto fits = [&](unsigned place) {
    return room >= table_.prefixes.encoded_size_of(prefix_id(route.ids.page, place));
  };
  const bool is_taken =
      room >= largest_encoded_prefix || (room != 0 && keep_alike(route.ids.prefixes, fits));
  return is_taken ? form : ClientForms::Id::none;
}

const Attributes& ClientRules::attributes_of(Route& route) {
  if (!std::exchange(route.is_unpacked, true)) table_.unpack(route.offer, attributes_, route.label);
  return attributes_;
}

}  // namespace kestrel
