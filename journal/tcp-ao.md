# TCP-AO, VRFs, bonds and tunnels

Three of five other daemons have TCP-AO, and Kestrel had never run in a VRF or over a bond or tunnel. The development kernel has none of these.
All figures are from Linux 7.3.11 in QEMU 7.2, under software emulation with two processors, and are single runs. They compare cases, and say little about real hardware.

## Testing

The first trial ran a shell script in an initramfs. `make test-vm` instead shares the host's files read-only over 9p, so that the ordinary harness runs in the guest.
Debian's generic kernel boots and reaches pytest in about 15 s. BIRD 2.17 comes from Debian 13, with its own libraries.

## What Linux's source decided

| in `net/ipv4/tcp_ao.c` | so |
| --- | --- |
| The key that signs is the one that the neighbor asks for, and a request for an unknown key is ignored | `preferred` only asks. The two ends may add a key in either order, and no timer is needed |
| A SYN under an unknown key is dropped | unanswered calls try each key in turn. Otherwise a reset in the middle of a rollover would last until the other end had the new key |
| A connection cannot lose its last key, or hold two with one id | only a change that leaves no key to step on resets the session (`can_roll_over`) |
| A listener takes the keys of every matching prefix, and refuses overlapping ids and overlap with MD5 | a neighbor inside a signed range gets another listening socket, by the filter that already spread passwords. On one socket the range's key would have let it in |
| `TCP_AO_INFO` fails on a connection that was not signed | asking for the preferred key on each accepted connection is also the check that it is protected. That covers a kernel without TCP-AO, whose listener can demand nothing |
| A listed AES key is the derived one, and not the secret | the daemon remembers what a socket holds. An upgrade has the same settings, and waits for removals, so its state needs nothing new |

## Removing a key sleeps

Removing a key from a connection waits for an RCU grace period. With 200 sessions that share their keys:

| reload | answered after | settled after | slowest `show summary` meanwhile |
| --- | --- | --- | --- |
| add and prefer a key | 0.23 and 0.28 s | 0.34 and 0.38 s | 0.11 s |
| remove the old one | 0.27 and 0.33 s | 3.98 and 3.64 s | 0.31 s |

That is about 18 ms a key. Inside the reload it would have stopped routing for 3.6 s here, and for a hold time with 500 sessions. So one key goes in each turn of the loop.
A thread would hide even that pause, and many threads would share grace periods. Neither was built: members of an exchange each have keys of their own, and change them one at a time.

A million prefixes reached a neighbor in 1.38 s unsigned, 1.66 s with MD5 and 1.57 s with TCP-AO. A router without keys makes one more socket at start, to learn its VRF, and no more calls after that.

## A wrong guess

RFC 5926 has no SHA-256. The first version cut it to 128 bits, and BIRD never answered: it leaves the length to Linux, whose default is 96.
GoBGP offers both. So `"hmac-sha256"` is BIRD's, and `"hmac-sha256-128"` is the other, which has been tested only between Kestrels.

## VRFs

Bonds, VLANs, GRE, VXLAN and WireGuard passed at once: sessions, BFD, a lost carrier and forwarded packets. So did a lone VRF under `ip vrf exec`. These failed:

| case | cause | now |
| --- | --- | --- |
| The rest of the host has the neighbor's address or a learned subnet, and packets go nowhere or by the backup. The same happens outside, beside a management VRF | the view of the host mixed all VRFs' addresses, and the main table with the VRF's | `shell/netlink/vrf.hpp` hides other VRFs where the kernel's messages are read. The core is unchanged |
| `[fib]` without `table` writes a VRF's routes to the main table | nothing checked | the daemon refuses to start, and names the table |
| An unnumbered neighbor that does not call is never found | Linux gives neighbor discovery's packets to the link, and not to a socket bound to its VRF | that socket is unbound |

One failure was Linux's own. Its rule for the `local` table comes before the one for VRFs, so it did not answer ARP from an address that the host has outside the VRF. The manual says to move the rule.
Another came from the tests: `ip vrf exec` keeps one control group for each name, so two tests with a VRF called `red` gave each other their index. They now use the same index.
A `vrf` key was not added, since `ip vrf exec` binds every socket, including those of later features.
