#include "shell/nftables/ruleset.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

// The kernel's headers yield to the C library's only if they come later.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include "core/base/number.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::nftables {
namespace {

// Our own BGP and BFD packets never pass this hook, so no rule can cut a session.
constexpr const char* base_chain = "forward";
constexpr std::size_t longest_run = 16;  // of rules that a packet is to meet one by one

struct Limit {
  std::string name;
  std::uint64_t rate = 0;
  bool is_of_bytes = false;
};

std::vector<Limit> limits_of(const Filter& filter) {
  std::vector<Limit> limits;
  const auto add = [&](std::optional<std::uint64_t> rate, bool is_of_bytes) {
    if (!rate || filter.action.discards()) return;
    limits.emplace_back(fmt::format("rule{}_{}{}", filter.id, *rate, is_of_bytes ? 'B' : 'p'),
                        *rate, is_of_bytes);
  };
  add(filter.action.bytes, true);
  add(filter.action.packets, false);
  return limits;
}

}  // namespace

std::string counter_name(std::uint64_t id) { return fmt::format("rule{}", id); }

std::string Ruleset::Layer::name() const {
  const std::array<std::string, 3> to{std::to_string(destination_bits), "pattern", "any"};
  return fmt::format("{}_to_{}_from_{}", to_string(family), to.at(std::to_underlying(destination)),
                     source_bits ? std::to_string(*source_bits) : "any");
}

std::optional<std::string> Ruleset::Layer::gate() const {
  if (destination != Destination::prefix || !source_bits) return std::nullopt;
  return fmt::format("{}_to_{}", to_string(family), destination_bits);
}

Ruleset::Ruleset() : socket_{open_socket()}, is_in_step_{true} {
  Transaction transaction{descriptor()};
  transaction.add_table();
  transaction.add_forward_chain(base_chain);
  const auto refusals = transaction.commit();
  if (refusals.empty()) return;
  throw std::runtime_error{
      fmt::format("flowspec.install: cannot make the nftables table `inet kestrel`: {}; that needs "
                  "CAP_NET_ADMIN, and no other table of that name",
                  error_text(refusals.front().error))};
}

auto Ruleset::place_of(const flow::Match& match) -> Place {
  using enum Layer::Destination;
  const auto& to = match.destination();
  const auto& from = match.source();
  Layer layer{match.family(), none};
  if (to) layer.destination = to->offset == 0 ? prefix : with_offset;
  const Prefix wide =
      layer.destination == prefix ? to->prefix : Prefix::default_route(layer.family);
  layer.destination_bits = wide.length();
  std::vector key(wide.address().bytes().begin(), wide.address().bytes().end());
  if (from && from->offset == 0 && layer.destination != with_offset) {
    layer.source_bits = from->prefix.length();
    std::ranges::copy(from->prefix.address().bytes(), std::back_inserter(key));
  }
  return {layer, std::move(key)};
}

void Ruleset::apply(Changes changes, Refusals& refused) {
  std::set<Place> places;
  for (auto& [match, filter] : changes) {
    auto& filters = chains_[*places.insert(place_of(match)).first].filters;
    filters.erase(match);
    if (!filter) continue;
    if (auto cases = flow::cases_of(match, filter->action)) {
      filter->cases = std::move(*cases);
      filters.emplace(match, std::move(*filter));
    } else {
      refused[match] = std::move(cases.error());
    }
  }
  for (auto refusals = write(std::move(places)); !refusals.empty(); refusals = write({})) {
    // Later refusals may only follow from one that is no rule's fault.
    std::map<std::uint64_t, int> errors;
    for (const auto [tag, error] : refusals) {
      if (tag == 0) break;
      errors.emplace(tag, error);
    }
    if (errors.empty()) throw std::system_error{refusals.front().error, std::generic_category()};
    for (auto& [place, chain] : chains_) {
      std::erase_if(chain.filters, [&](const auto& one) {
        const auto found = errors.find(one.second.id);
        if (found != errors.end())
          refused[one.first] = "the kernel refuses it: " + error_text(found->second);
        return found != errors.end();
      });
    }
  }
}

// Counters and limits stay, so that they miss no packet. Returns every chain's place.
auto Ruleset::start_afresh(const Contents& earlier, Transaction& transaction) -> std::set<Place> {
  transaction.flush_table();
  for (const std::string& map : earlier.maps) transaction.delete_map(map);
  for (const std::string& chain : earlier.chains) {  // they go last, so their names stay in use
    const auto number =
        parse_number<std::uint64_t>(std::string_view{chain}.substr(strlen("chain")));
    last_chain_ = std::max(last_chain_, number.value_or(0));
  }
  layers_.clear();
  gates_.clear();
  gated_chains_.clear();
  std::set<Place> places;
  for (auto& [place, chain] : chains_) {
    chain.name.clear();
    chain.branches.clear();
    chain.objects.clear();
    places.insert(places.end(), place);
  }
  return places;
}

std::vector<Transaction::Refusal> Ruleset::write(std::set<Place> places) {
  const bool was_in_step = std::exchange(is_in_step_, false);
  Transaction transaction{descriptor()};
  Contents earlier = was_in_step ? Contents{} : read_contents();
  if (!was_in_step) places = start_afresh(earlier, transaction);
  std::vector<Transaction::Refusal> refusals;
  const auto has_room = [&] {
    if (refusals.empty() && transaction.is_half_full()) refusals = commit(transaction);
    return refusals.empty();
  };
  for (const Place& place : places) {
    if (has_room()) write_chain(chains_.find(place), earlier.objects, transaction);
  }
  for (const std::string& chain : earlier.chains) {
    if (chain != base_chain && has_room()) transaction.delete_chain(chain);
  }
  for (const auto& [type, name] : earlier.objects) {
    if (has_room()) transaction.delete_object(type, name);
  }
  if (refusals.empty()) refusals = commit(transaction);
  is_in_step_ = refusals.empty();
  return refusals;
}

void Ruleset::write_chain(Chains::iterator chain, std::set<Object>& spare,
                          Transaction& transaction) {
  const auto& [layer, key] = chain->first;
  auto& [filters, name, branches, objects] = chain->second;
  if (!name.empty()) {
    transaction.flush_chain(name);
    for (const std::string& branch : std::exchange(branches, {})) transaction.delete_chain(branch);
  } else if (!filters.empty()) {
    if (!layers_.contains(layer)) {
      transaction.add_map(layer.name(), layer.family, layer.source_bits.has_value());
      has_new_layers_ = true;
    }
    ++layers_[layer];
    name = fmt::format("chain{}", ++last_chain_);
    transaction.add_chain(name);
    transaction.add_jump(layer.name(), key, name);
    add_to_gate(chain->first, transaction);
  }
  std::set<Object> unused = std::exchange(objects, {});
  const auto is_new = [&](const Object& object) {
    chain->second.objects.insert(object);
    return unused.erase(object) + spare.erase(object) == 0;
  };
  std::vector<Run::value_type> all;
  for (const auto& one : filters) {
    const Filter& filter = all.emplace_back(&one)->second;
    transaction.set_tag(filter.id);
    if (const std::string counter = counter_name(filter.id); is_new({NFT_OBJECT_COUNTER, counter}))
      transaction.add_counter(counter);
    for (const Limit& limit : limits_of(filter)) {
      if (is_new({NFT_OBJECT_LIMIT, limit.name}))
        transaction.add_limit(limit.name, limit.rate, limit.is_of_bytes);
    }
  }
  write_run(all, {}, name, chain, transaction);
  transaction.set_tag(0);
  for (const auto& [type, object] : unused) transaction.delete_object(type, object);
  if (!filters.empty()) return;
  if (!name.empty()) {
    remove_from_gate(chain->first, transaction);
    transaction.delete_element(layer.name(), key);
    transaction.delete_chain(name);
    --layers_.at(layer);
  }
  chains_.erase(chain);
}

void Ruleset::add_to_gate(const Place& place, Transaction& transaction) {
  const auto& [layer, key] = place;
  const std::optional<std::string> gate = layer.gate();
  if (!gate) return;
  if (!gates_.contains(*gate)) transaction.add_set(*gate, layer.family);
  const Bytes to = Bytes{key}.first(address_size(layer.family));
  if (gates_[*gate][{to.begin(), to.end()}]++ == 0) transaction.add_member(*gate, to);
}

void Ruleset::remove_from_gate(const Place& place, Transaction& transaction) {
  const auto& [layer, key] = place;
  const std::optional<std::string> gate = layer.gate();
  if (!gate) return;
  const Bytes to = Bytes{key}.first(address_size(layer.family));
  auto& members = gates_.at(*gate);
  const auto member = members.find({to.begin(), to.end()});
  if (--member->second != 0) return;
  members.erase(member);
  transaction.delete_element(*gate, to);
}

// Rules that are next to each other in the order tend to ask for similar numbers. So a long run is
// cut into branches, and a packet skips each branch in which nothing can match it.
void Ruleset::write_run(Run run, const flow::Case& known, const std::string& name,
                        Chains::iterator chain, Transaction& transaction) {
  if (run.size() <= longest_run) {
    for (const auto* one : run)
      write_filter(one->first, one->second, chain->first.first, name, transaction);
    return;
  }
  const std::size_t step = std::max(longest_run, (run.size() + longest_run - 1) / longest_run);
  for (std::size_t at = 0; at < run.size(); at += step) {
    const Run part = run.subspan(at, std::min(step, run.size() - at));
    std::vector<const flow::Case*> cases;
    for (const auto* one : part) {
      for (const flow::Case& tests : one->second.cases) cases.push_back(&tests);
    }
    const flow::Case envelope = flow::envelope_of(cases);
    std::string branch = name;
    if (envelope != known && !envelope.empty()) {
      branch = chain->second.branches.emplace_back(fmt::format("chain{}", ++last_chain_));
      Statement guard;
      for (const flow::Test& test : envelope) {
        if (std::ranges::count(known, test) == 0) guard.test(test);
      }
      transaction.set_tag(0);
      transaction.add_chain(branch);
      transaction.append(name, guard.jump(branch));
    }
    write_run(part, envelope, branch, chain, transaction);
  }
}

void Ruleset::write_filter(const flow::Match& match, const Filter& filter, const Layer& layer,
                           const std::string& chain, Transaction& transaction) {
  transaction.set_tag(filter.id);
  const std::string counter = counter_name(filter.id);
  for (const flow::Case& tests : filter.cases) {
    const auto matching = [&] {
      Statement statement;
      if (layer.destination == Layer::Destination::with_offset)
        statement.test_address(flow::Type::destination, *match.destination());
      if (match.source() && !layer.source_bits)
        statement.test_address(flow::Type::source, *match.source());
      for (const flow::Test& test : tests) statement.test(test);
      return statement;
    };
    const auto drop = [&](Statement& statement) {
      transaction.append(chain, statement.use(NFT_OBJECT_COUNTER, counter).decide(NF_DROP));
    };
    for (const Limit& limit : limits_of(filter)) drop(matching().use(NFT_OBJECT_LIMIT, limit.name));
    if (filter.action.discards()) {
      Statement all = matching();
      drop(all);
    } else if (!filter.action.goes_on) {
      transaction.append(chain, matching().decide(NF_ACCEPT));
    }
  }
}

void Ruleset::write_base_chain(Transaction& transaction) {
  transaction.flush_chain(base_chain);
  for (const std::string& chain : std::exchange(gated_chains_, {})) transaction.delete_chain(chain);
  std::optional<std::string> last_gate;
  for (const auto& [layer, chains] : layers_) {
    if (chains == 0) {
      transaction.delete_map(layer.name());
      continue;
    }
    const std::optional<std::string> gate = layer.gate();
    if (gate && gate != std::exchange(last_gate, gate)) {
      transaction.add_chain(gated_chains_.emplace_back(fmt::format("chain{}", ++last_chain_)));
      transaction.append(base_chain,
                         Statement{}
                             .test_family(layer.family)
                             .test_destination(*gate, layer.family, layer.destination_bits)
                             .jump(gated_chains_.back()));
    }
    transaction.append(
        gate ? gated_chains_.back() : base_chain,
        Statement{}
            .test_family(layer.family)
            .dispatch(layer.name(), layer.family, layer.destination_bits, layer.source_bits));
  }
  for (const auto& [gate, members] : gates_) {
    if (members.empty()) transaction.delete_map(gate);
  }
  std::erase_if(gates_, [](const auto& gate) { return gate.second.empty(); });
}

std::vector<Transaction::Refusal> Ruleset::commit(Transaction& transaction) {
  const auto is_empty = [](const auto& layer) { return layer.second == 0; };
  if (std::exchange(has_new_layers_, false) || std::ranges::any_of(layers_, is_empty)) {
    write_base_chain(transaction);
    std::erase_if(layers_, is_empty);
  }
  return transaction.commit();
}

}  // namespace kestrel::nftables
