# Several sockets on one port

**The problem:** Linux keeps two things for a listening socket that we need for each neighbor.

- TCP MD5 keys count against the socket's `net.core.optmem_max`. With 970 passwords the daemon would not start, though `--check` and `plan` passed the file.
  With an older kernel's 20 KiB, 160 were enough.
- `TCP_MAXSEG` is read during the handshake. We set it after `accept`, so a caller got whatever its link allowed, and `tcp_mss` could not have worked both ways.

| option | verdict |
| --- | --- |
| refuse the file, and name the sysctl | an exchange would not work by default, and it does nothing for segment sizes |
| raise the sysctl | it takes a privilege, and changes the whole host |
| give the listener the least `tcp_mss` of all neighbors | one narrow tunnel would shrink every caller's segments |
| a group of `SO_REUSEPORT` sockets, picked by a hash of the address | each range and each `tcp_mss` would need an exception |
| such a group, picked by spans of addresses | chosen, and the only one built |

**The design:** Neighbors are placed on sockets in the order of their addresses. A socket has one segment size and at most 128 keys, which fit 20 KiB. A classic BPF
filter compares the caller's address with the spans. A router with up to 128 passwords and one segment size has one socket and no filter, as before.

- While a group is being built, Linux picks a socket by hash, so a call could reach one that does not ask for its password. Each accepted call is therefore checked against the layout.
- The first socket binds without `SO_REUSEPORT`, so a second daemon still finds the port taken.
- A reload keeps the first socket, and empties its queue with `shutdown`. The guess that this keeps `TCP_MAXSEG` was wrong, so the size is set afterwards. A model testing
  the key found that. The first test had missed it, because its reload returned that socket to the default.
- The filter also counts against `optmem_max`. The first design tried it on a spare socket during `--check`. A fixed limit on spans replaced that, so that `--check`,
  `plan` and a reload agree on any host. Passwords alone never reach it.

**What remains:** A host whose `optmem_max` was set below 20 KiB refuses the file only at the start or the reload.

**Test:** `tests/system/sessions/test_passwords.py` has 2,000 passwords in each family under 20 KiB, and `test_segment_size.py` the sizes.
