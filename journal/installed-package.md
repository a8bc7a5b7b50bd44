# The installed package, under systemd

We built the package from a fresh clone of bdf074fc, and installed it in a minimal Debian 12. That ran in QEMU with Linux 6.1 and no network device. Two neighbors ran in network namespaces, and the router had `[fib]`.

| step | result |
| --- | --- |
| Install it over a running c543695c | The service restarted, and the kernel had one route with the new protocol |
| Install it again | It was upgraded in place with a pause of 0.31 s, and the session stayed |
| `systemctl reload`, with a good file and a bad one | The first was applied. The second failed, and the daemon ran on |
| SIGKILL | The service and its route came back |
| `MemoryMax=20M`, without `[fib]`, and a provider with 1.5 million prefixes | That provider was closed with 6/8 four times. The other session stayed, and the group peaked at 14 MB |
| Stop, and purge | No route or nexthop object was left, and `/etc/kestrel` stayed |

A first run with `MemoryMax=32M` closed nobody, since the table fitted in 26 MB. `kestrel-members` did not start there without `python3`, which the package only suggests, as its manual says.
