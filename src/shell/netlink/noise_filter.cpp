#include "shell/netlink/noise_filter.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/rtnetlink.h>

#include <array>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::kernel {

void ignore_noise(int socket, std::uint32_t writer_port, const FibConfig& fib) {
  constexpr std::uint16_t word = BPF_LD | BPF_W | BPF_ABS;
  constexpr std::uint16_t half = BPF_LD | BPF_H | BPF_ABS;
  constexpr std::uint16_t equals = BPF_JMP | BPF_JEQ | BPF_K;
  constexpr auto find_attribute = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_NLATTR);
  // A jump gives the lines to skip if equal, and if not.
  std::array<sock_filter, 20> code{{
      // From our writer?
      BPF_STMT(word, offsetof(nlmsghdr, nlmsg_pid)),
      BPF_JUMP(equals, htonl(writer_port), 16, 0),
      // The kernel's own removal of one of our routes?
      BPF_JUMP(equals, 0, 0, 4),
      BPF_STMT(half, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(equals, htons(RTM_DELROUTE), 0, 2),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(nlmsghdr) + offsetof(rtmsg, rtm_protocol)),
      BPF_JUMP(equals, fib.protocol, 11, 0),
      // A route at all?
      BPF_STMT(half, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(equals, htons(RTM_NEWROUTE), 1, 0),
      BPF_JUMP(equals, htons(RTM_DELROUTE), 0, 9),
      // Of a table that we read?
      BPF_STMT(BPF_LD | BPF_IMM, sizeof(nlmsghdr) + sizeof(rtmsg)),
      BPF_STMT(BPF_LDX | BPF_IMM, RTA_TABLE),
      BPF_STMT(word, find_attribute),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_IND, sizeof(rtattr)),
      BPF_JUMP(equals, htonl(fib.table), 3, 0),
      BPF_JUMP(equals, htonl(RT_TABLE_MAIN), 2, 0),
      BPF_JUMP(equals, htonl(RT_TABLE_LOCAL), 1, 0),
      // Drop it, or keep it.
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, 0xffffffff),
  }};
  const sock_fprog program{code.size(), code.data()};
  checked(set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, program) ? 0 : -1, "netlink filter");
}

}  // namespace kestrel::kernel
