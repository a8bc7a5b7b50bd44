#include "shell/nftables/transaction.hpp"

#include <netinet/in.h>

// The kernel's headers yield to the C library's only if they come later.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <climits>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"
#include "shell/netlink/netlink.hpp"
#include "shell/nftables/library.hpp"

namespace kestrel::nftables {
namespace {

constexpr const char* table_name = "kestrel";
constexpr std::size_t longest_message = 16 << 10;
constexpr int before_a_firewall = -150;  // so that its flow table and counters see no attack
constexpr std::uint16_t create = NLM_F_CREATE | NLM_F_EXCL;

auto our_table() {
  std::unique_ptr<nftnl_table, decltype(Library::table_free)> table{
      allocated(nftnl().table_alloc()), nftnl().table_free};
  nftnl().table_set_str(table.get(), NFTNL_TABLE_NAME, table_name);
  return table;
}

auto chain_named(const std::string& name) {
  std::unique_ptr<nftnl_chain, decltype(Library::chain_free)> chain{
      allocated(nftnl().chain_alloc()), nftnl().chain_free};
  nftnl().chain_set_str(chain.get(), NFTNL_CHAIN_TABLE, table_name);
  nftnl().chain_set_str(chain.get(), NFTNL_CHAIN_NAME, name.c_str());
  return chain;
}

auto map_named(const std::string& name) {
  std::unique_ptr<nftnl_set, decltype(Library::set_free)> map{allocated(nftnl().set_alloc()),
                                                              nftnl().set_free};
  nftnl().set_set_str(map.get(), NFTNL_SET_TABLE, table_name);
  nftnl().set_set_str(map.get(), NFTNL_SET_NAME, name.c_str());
  return map;
}

auto set_of_addresses(const std::string& name, std::uint32_t id, Family family, bool has_two) {
  const std::uint32_t type = family == Family::ipv4 ? 7 : 8;  // by which `nft list` prints keys
  auto set = map_named(name);
  nftnl().set_set_u32(set.get(), NFTNL_SET_ID, id);
  nftnl().set_set_u32(set.get(), NFTNL_SET_KEY_TYPE, has_two ? type << 6 | type : type);
  nftnl().set_set_u32(set.get(), NFTNL_SET_KEY_LEN, address_size(family) * (has_two ? 2 : 1));
  return set;
}

nftnl_set_elem* add_element(nftnl_set* map, Bytes key) {
  nftnl_set_elem* element = allocated(nftnl().set_elem_alloc());
  nftnl().set_elem_add(map, element);
  nftnl().set_elem_set(element, NFTNL_SET_ELEM_KEY, key.data(), key.size());
  return element;
}

auto new_object() {
  return std::unique_ptr<nftnl_obj, decltype(Library::obj_free)>{allocated(nftnl().obj_alloc()),
                                                                 nftnl().obj_free};
}

auto object_named(std::uint32_t type, const std::string& name) {
  auto object = new_object();
  nftnl().obj_set_str(object.get(), NFTNL_OBJ_TABLE, table_name);
  nftnl().obj_set_str(object.get(), NFTNL_OBJ_NAME, name.c_str());
  nftnl().obj_set_u32(object.get(), NFTNL_OBJ_TYPE, type);
  return object;
}

nftnl_rule* placed_in(const std::string& chain, const Statement& statement) {
  nftnl().rule_set_str(statement.get(), NFTNL_RULE_TABLE, table_name);
  nftnl().rule_set_str(statement.get(), NFTNL_RULE_CHAIN, chain.c_str());
  return statement.get();
}

char* room_in(Buffer& messages) {
  return reinterpret_cast<char*>(messages.prepare(longest_message));
}

const nlattr* attribute_in(const nlmsghdr& message, std::uint16_t type) {
  const auto* end = static_cast<const char*>(mnl_nlmsg_get_payload_tail(&message));
  for (const auto* one =
           static_cast<const nlattr*>(mnl_nlmsg_get_payload_offset(&message, sizeof(nfgenmsg)));
       mnl_attr_ok(one, static_cast<int>(end - reinterpret_cast<const char*>(one)));
       one = mnl_attr_next(one)) {
    if (mnl_attr_get_type(one) == type) return one;
  }
  throw std::system_error{EBADMSG, std::generic_category(), "listing nftables"};
}

// Lists things of one kind in our table. False if any table has changed meanwhile.
bool list_ours(std::uint16_t request, std::uint16_t table_attribute,
               const kernel::MessageHandler& handler) {
  kernel::Netlink netlink{NETLINK_NETFILTER};
  netlink.start<nfgenmsg>(NFNL_SUBSYS_NFTABLES << 8 | request, NLM_F_DUMP).nfgen_family =
      NFPROTO_INET;
  return netlink.list([&](const nlmsghdr& message) {
    if (std::string_view{mnl_attr_get_str(attribute_in(message, table_attribute))} == table_name)
      handler(message);
  });
}

std::uint32_t object_type_in(const nlmsghdr& message) {
  return ntohl(mnl_attr_get_u32(attribute_in(message, NFTA_OBJ_TYPE)));
}

}  // namespace

FileDescriptor open_socket() {
  FileDescriptor opened{checked(
      socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_NETFILTER), "socket")};
  set_option(opened.get(), SOL_NETLINK, NETLINK_CAP_ACK, 1);
  set_option(opened.get(), SOL_NETLINK, NETLINK_NO_ENOBUFS, 1);  // the first refusals are enough
  // A user namespace may have only the first, which stops at net.core.wmem_max.
  for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE})
    set_option(opened.get(), SOL_SOCKET, option, INT_MAX / 2);
  return opened;
}

Counts read_counters() {
  Counts counts;
  list_ours(NFT_MSG_GETOBJ, NFTA_OBJ_TABLE, [&](const nlmsghdr& message) {
    if (object_type_in(message) != NFT_OBJECT_COUNTER) return;
    const auto counter = new_object();
    checked(nftnl().obj_nlmsg_parse(&message, counter.get()), "reading a counter");
    counts[nftnl().obj_get_str(counter.get(), NFTNL_OBJ_NAME)] = {
        nftnl().obj_get_u64(counter.get(), NFTNL_OBJ_CTR_PKTS),
        nftnl().obj_get_u64(counter.get(), NFTNL_OBJ_CTR_BYTES)};
  });
  return counts;
}

Contents read_contents() {
  Contents contents;
  const auto add_map = [&](const nlmsghdr& message) {
    contents.maps.emplace_back(mnl_attr_get_str(attribute_in(message, NFTA_SET_NAME)));
  };
  const auto add_chain = [&](const nlmsghdr& message) {
    contents.chains.emplace_back(mnl_attr_get_str(attribute_in(message, NFTA_CHAIN_NAME)));
  };
  const auto add_object = [&](const nlmsghdr& message) {
    contents.objects.emplace(object_type_in(message),
                             mnl_attr_get_str(attribute_in(message, NFTA_OBJ_NAME)));
  };
  if (!list_ours(NFT_MSG_GETSET, NFTA_SET_TABLE, add_map) ||
      !list_ours(NFT_MSG_GETCHAIN, NFTA_CHAIN_TABLE, add_chain) ||
      !list_ours(NFT_MSG_GETOBJ, NFTA_OBJ_TABLE, add_object))
    throw std::system_error{EAGAIN, std::generic_category(), "listing the table"};
  return contents;
}

Transaction::Transaction(int socket) : socket_{socket} {
  int room = 0;
  socklen_t size = sizeof(room);
  checked(getsockopt(socket, SOL_SOCKET, SO_SNDBUF, &room, &size), "getsockopt");
  room_ = room;
  start();
}

void Transaction::start() {
  messages_.clear();
  tags_ = {0};
  messages_.commit(nftnl().batch_begin(room_in(messages_), 0)->nlmsg_len);
}

void Transaction::write(std::uint16_t type, std::uint16_t flags, const auto& object, auto build) {
  nlmsghdr* message =
      nftnl().nlmsg_build_hdr(room_in(messages_), type, NFPROTO_INET, flags, tags_.size());
  (nftnl().*build)(message, std::to_address(object));
  assert(message->nlmsg_len <= longest_message);
  messages_.commit(message->nlmsg_len);
  tags_.push_back(tag_);
  if (tag_ != 0 && messages_.size() > room_ / 8 * 7) excess_.push_back({tag_, EMSGSIZE});
}

void Transaction::add_table() {
  const auto table = our_table();
  nftnl().table_set_u32(table.get(), NFTNL_TABLE_FLAGS, NFT_TABLE_F_OWNER);
  write(NFT_MSG_NEWTABLE, create, table, &Library::table_nlmsg_build_payload);
}

void Transaction::flush_table() {
  const Statement any;
  nftnl().rule_set_str(any.get(), NFTNL_RULE_TABLE, table_name);
  write(NFT_MSG_DELRULE, 0, any.get(), &Library::rule_nlmsg_build_payload);
}

void Transaction::add_forward_chain(const std::string& name) {
  const auto chain = chain_named(name);
  nftnl().chain_set_str(chain.get(), NFTNL_CHAIN_TYPE, "filter");
  nftnl().chain_set_u32(chain.get(), NFTNL_CHAIN_HOOKNUM, NF_INET_FORWARD);
  nftnl().chain_set_u32(chain.get(), NFTNL_CHAIN_PRIO, before_a_firewall);
  write(NFT_MSG_NEWCHAIN, create, chain, &Library::chain_nlmsg_build_payload);
}

void Transaction::add_chain(const std::string& name) {
  write(NFT_MSG_NEWCHAIN, create, chain_named(name), &Library::chain_nlmsg_build_payload);
}

void Transaction::flush_chain(const std::string& name) {
  write(NFT_MSG_DELRULE, 0, placed_in(name, Statement{}), &Library::rule_nlmsg_build_payload);
}

void Transaction::delete_chain(const std::string& name) {
  write(NFT_MSG_DELCHAIN, 0, chain_named(name), &Library::chain_nlmsg_build_payload);
}

void Transaction::append(const std::string& chain, const Statement& statement) {
  write(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND, placed_in(chain, statement),
        &Library::rule_nlmsg_build_payload);
}

void Transaction::add_map(const std::string& name, Family family, bool has_two) {
  const auto map = set_of_addresses(name, tags_.size(), family, has_two);
  nftnl().set_set_u32(map.get(), NFTNL_SET_FLAGS, NFT_SET_MAP);
  nftnl().set_set_u32(map.get(), NFTNL_SET_DATA_TYPE, NFT_DATA_VERDICT);
  write(NFT_MSG_NEWSET, create, map, &Library::set_nlmsg_build_payload);
}

void Transaction::add_set(const std::string& name, Family family) {
  write(NFT_MSG_NEWSET, create, set_of_addresses(name, tags_.size(), family, false),
        &Library::set_nlmsg_build_payload);
}

void Transaction::delete_map(const std::string& name) {
  write(NFT_MSG_DELSET, 0, map_named(name), &Library::set_nlmsg_build_payload);
}

void Transaction::add_jump(const std::string& map, Bytes key, const std::string& chain) {
  const auto elements = map_named(map);
  nftnl_set_elem* element = add_element(elements.get(), key);
  nftnl().set_elem_set_u32(element, NFTNL_SET_ELEM_VERDICT, NFT_JUMP);
  nftnl().set_elem_set_str(element, NFTNL_SET_ELEM_CHAIN, chain.c_str());
  write(NFT_MSG_NEWSETELEM, create, elements, &Library::set_elems_nlmsg_build_payload);
}

void Transaction::add_member(const std::string& set, Bytes key) {
  const auto elements = map_named(set);
  add_element(elements.get(), key);
  write(NFT_MSG_NEWSETELEM, create, elements, &Library::set_elems_nlmsg_build_payload);
}

void Transaction::delete_element(const std::string& map, Bytes key) {
  const auto elements = map_named(map);
  add_element(elements.get(), key);
  write(NFT_MSG_DELSETELEM, 0, elements, &Library::set_elems_nlmsg_build_payload);
}

void Transaction::add_counter(const std::string& name) {
  const auto counter = object_named(NFT_OBJECT_COUNTER, name);
  nftnl().obj_set_u64(counter.get(), NFTNL_OBJ_CTR_PKTS, 0);
  write(NFT_MSG_NEWOBJ, create, counter, &Library::obj_nlmsg_build_payload);
}

// Linux allows a burst of a second's bytes, so at a low rate a whole packet needs more.
void Transaction::add_limit(const std::string& name, std::uint64_t rate, bool is_of_bytes) {
  constexpr std::uint64_t usual_packet = 1500;
  const std::uint64_t burst = is_of_bytes ? usual_packet - std::min(rate, usual_packet) : rate;
  const auto limit = object_named(NFT_OBJECT_LIMIT, name);
  nftnl().obj_set_u64(limit.get(), NFTNL_OBJ_LIMIT_RATE, rate);
  nftnl().obj_set_u64(limit.get(), NFTNL_OBJ_LIMIT_UNIT, 1);
  nftnl().obj_set_u32(limit.get(), NFTNL_OBJ_LIMIT_BURST, burst);
  nftnl().obj_set_u32(limit.get(), NFTNL_OBJ_LIMIT_TYPE,
                      is_of_bytes ? NFT_LIMIT_PKT_BYTES : NFT_LIMIT_PKTS);
  nftnl().obj_set_u32(limit.get(), NFTNL_OBJ_LIMIT_FLAGS, NFT_LIMIT_F_INV);
  write(NFT_MSG_NEWOBJ, create, limit, &Library::obj_nlmsg_build_payload);
}

void Transaction::delete_object(std::uint32_t type, const std::string& name) {
  write(NFT_MSG_DELOBJ, 0, object_named(type, name), &Library::obj_nlmsg_build_payload);
}

// The kernel has done its work when send() returns, and answers only what it refuses.
auto Transaction::commit() -> std::vector<Refusal> {
  std::vector<Refusal> refusals = std::exchange(excess_, {});
  messages_.commit(nftnl().batch_end(room_in(messages_), 0)->nlmsg_len);
  struct {
    nlmsghdr header;
    nlmsgerr body;
  } answer{};
  while (recv(socket_, &answer, sizeof(answer), 0) > 0) {  // an upgrade may have left some
  }
  if (refusals.empty() && send(socket_, messages_.data(), messages_.size(), 0) < 0)
    refusals.push_back({0, errno});
  while (recv(socket_, &answer, sizeof(answer), 0) == sizeof(answer))
    refusals.push_back({tags_.at(answer.header.nlmsg_seq), -answer.body.error});
  start();
  return refusals;
}

}  // namespace kestrel::nftables
