#include <boost/unordered/unordered_flat_map.hpp>
#include <stdexcept>

#include "lab/support/mrt_file.hpp"
#include "workload/workload.hpp"

namespace kestrel::bench {
namespace {

// Not empty, and without an AS_SET, AS 0 or our AS.
bool is_plain_path(Reader path) {
  if (path.empty()) return false;
  while (!path.empty()) {
    if (path.u8() != as_sequence) return false;
    for (unsigned count = path.u8(); count > 0; --count) {
      if (const std::uint32_t asn = path.u32(); asn == 0 || asn == router_asn) return false;
    }
  }
  return true;
}

// False if the route is one to leave out, for its path or for a well-known community.
bool localize(Stream& message, Host next_hop) {
  Reader body{Bytes{message}.subspan(header_size)};
  body.take(body.u16());
  for (Reader attributes{body.take(body.u16())}; !attributes.empty();) {
    const Attribute attribute = take_attribute(attributes);
    Reader value{attribute.value};
    if (attribute.type == AttributeType::next_hop && attribute.value.size() == 4) {
      std::ranges::copy(next_hop.address(Family::ipv4).bytes(),
                        message.begin() + (attribute.value.data() - message.data()));
    }
    while (attribute.type == AttributeType::communities && !value.empty()) {
      if (value.u32() >> 16U == 0xffff) return false;
    }
    if (attribute.type == AttributeType::path && !is_plain_path(value)) return false;
  }
  return true;
}

}  // namespace

Workload replay(const std::filesystem::path& mrt_file) {
  Workload workload{.families = {.ipv4 = true}};
  Feed feed{.peer = {.host = provider(0).host, .asn = router_asn, .feeds = true}};
  boost::unordered_flat_map<Key, PrefixId> ids;
  const Stream records = lab::gunzip(mrt_file);
  for (Reader file{records}; !file.empty();) {
    const Bytes found = lab::take_message(file);
    if (found.size() < header_size || message_type(found) != MessageType::update) continue;
    Stream message{found.begin(), found.end()};
    if (!localize(message, feed.peer.host)) continue;
    std::vector<Change> changes;
    decode_update(message, {}, changes);
    for (const Change& change : changes) {
      const auto [entry, added] = ids.emplace(change.key, workload.keys.size());
      if (added) workload.keys.push_back(change.key);
      feed.offers.resize(workload.keys.size());
      feed.offers[entry->second] = {.fingerprint = change.fingerprint, .rank = 0};
    }
    feed.stream.insert(feed.stream.end(), message.begin(), message.end());
  }
  if (workload.keys.empty()) throw std::runtime_error{mrt_file.string() + " has no UPDATEs"};
  workload.feeds.push_back(std::move(feed));
  return workload;
}

}  // namespace kestrel::bench
