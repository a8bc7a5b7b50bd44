# The service could not start or reload on a full or read-only disk

**Found by.** A model installing the package under systemd.

**How it showed.** Every command of the unit failed at its step NAMESPACE, so a crashed router stayed down.

**Cause.** `PrivateTmp` and `PrivateDevices` have systemd 252 make folders in `/tmp`.

**Fix.** An empty read-only tmpfs hides `/tmp` and `/var/tmp`, and `DevicePolicy=closed` bars the devices.

**Test.** It needs systemd and root, so only [the run in a virtual machine](../installation.md) shows it.

**Cost.** The names in `/dev` can be seen.
