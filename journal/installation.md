# The package under systemd

A model ran these steps in a virtual machine: a root made by `debootstrap --variant=minbase bookworm`, with Linux 6.1.0-50 and systemd 252,
under `qemu-system-x86_64 -nic none`. A second `kestreld`, in a network namespace there, was the provider, with a TCP MD5 key. The service had `[fib]`
and a list file. A step passed if the service was active, its kernel had the provider's routes, and the provider had ours. The old packages were built from their commits.

| step | with the unit and scripts of 9432fff | after the fixes |
| --- | --- | --- |
| first install; the example starts | passed, and nothing was started | passed |
| reload, `plan`, reload of a bad file | passed | passed |
| `kill -9` | routes removed, and restarted | passed |
| back to each of 10b4496, 5153fae and e131e18, and up again | passed | passed |
| upgrade while the file is bad | **the router stayed down** | the old daemon runs on |
| `tar` the configuration, purge, delete the user, install, restore | passed | passed |
| full disk: reload, restart, crash | **all failed** | passed. A dump or listing to that disk exits 1 |
| read-only root: the same | **all failed** | passed |
| 70 other processes in its control group of 60 MB | **the daemon was killed** | 34 of them were killed, and not the daemon |
| by hand, with the log on a disk under `fsfreeze` for 20 s | **no answer, and the hold timer ended the session** | it answered, and kept the session |
| upgrade and removal of a masked unit | passed | passed |

The file used only keys that 10b4496 knows. An older package restarts without a check, so remove newer keys before going back.
