// The floor for installing IPv4 routes: every request is built beforehand, sent in large batches,
// and never acknowledged. It shares no netlink code with the daemon. Prints the seconds taken.

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "core/base/address.hpp"
#include "core/base/buffer.hpp"
#include "core/base/time.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr std::size_t batch_bytes = 128 * std::size_t{1024};
constexpr std::size_t largest_request = 128;

void put_route(Buffer& batch, const Prefix& prefix, std::uint32_t nexthop) {
  nlmsghdr* request = mnl_nlmsg_put_header(batch.prepare(largest_request));
  request->nlmsg_type = RTM_NEWROUTE;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_CREATE | NLM_F_REPLACE;
  *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg))) = {
      .rtm_family = AF_INET,
      .rtm_dst_len = static_cast<std::uint8_t>(prefix.length()),
      .rtm_table = RT_TABLE_MAIN,
      .rtm_protocol = RTPROT_BGP,
      .rtm_type = RTN_UNICAST};
  mnl_attr_put(request, RTA_DST, 4, prefix.address().bytes().data());
  mnl_attr_put_u32(request, RTA_NH_ID, nexthop);
  batch.commit(request->nlmsg_len);
}

int run(int argc, char** argv) {
  std::string file;
  std::uint32_t nexthop = 0;
  CLI::App app{"Installs routes as fast as netlink takes them."};
  app.add_option("prefixes", file, "a file whose lines start with a prefix")->required();
  app.add_option("--nexthop", nexthop, "the id of an existing nexthop object")->required();
  CLI11_PARSE(app, argc, argv);

  std::vector<Buffer> batches(1);
  std::ifstream lines{file};
  for (std::string line; std::getline(lines, line);) {
    if (batches.back().size() > batch_bytes) batches.emplace_back();
    put_route(batches.back(), Prefix::parse(line.substr(0, line.find(' '))).value(), nexthop);
  }
  mnl_socket* socket = mnl_socket_open(NETLINK_ROUTE);
  const Instant start = Clock::now();
  for (Buffer& batch : batches)
    checked(mnl_socket_sendto(socket, batch.data(), batch.size()), "send");
  fmt::print("{:.3f}\n", std::chrono::duration<double>{Clock::now() - start}.count());
  mnl_socket_close(socket);
  return 0;
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  return kestrel::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
