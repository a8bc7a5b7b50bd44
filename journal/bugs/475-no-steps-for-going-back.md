# The changelog had no steps for going back

**Found by.** A model testing the operator's tools.

**How it showed.** 6396996 left our routes and rules in the kernel after a crash, and no page said how to return to an older program.

**Cause.** A program cannot remove what a later one invents, or read its keys. Only steps that use the newer program can.

**Fix.** CHANGELOG.md has the steps. They were tried from 6ccd5251 to c543695c on real daemons, with IPv4 and IPv6 routes, a backup, own prefixes, and a range with its `ip rule`.

| how the newer daemon ended | left after the older one had started and stopped |
| --- | --- |
| a stop, also after an upgrade in place | nothing |
| a crash, with or without the older `--clean-kernel` | nothing |
| a stop with `graceful_restart = true` | one blackhole nexthop object, the name tag |
| that or a crash, and then the newer `--clean-kernel` | nothing |

`kestrelctl upgrade` to the older program fails its rehearsal, and resets no session. An upgrade leaves no file behind.
The older `--check` refuses `graceful_restart = false`, `add_path = "off"`, `send_backup = false` and a `password_file` with a blank line.
Its other obstacles are bugs 405, 407 and 474. The package's downgrade under systemd was not tried.

**Test.** None in the tree, which has no older program to run.

**Cost.** None.
