# Leads

Models that tested the daemon or read a fix left these. None has been reproduced, unless it says so.

## Sessions and links

- The fix of 68 has not run on a real Linux 6.1, and neither have the system tests or the fixes to the kernel's table.
- Dialling gives up after about 2 s, so a path with a longer round trip may never connect.
- Bug 10 may remain where the router's own BFD times are slow. With BIRD, two cuts of 2.9 s ended 3 sessions of 5 before its second fix.
- After a burst of flaps, the log's last word on a session that stays up may be "down".
- VRFs are untested.

## Policy and reloads

- A reflector's import rule that adds `OUR_ASN:1:1` may widen exports. An internal import rule that removes `OUR_ASN:*:*` may keep blackhole requests from providers.
- A rule on an internal session can strip NO_EXPORT from a BLACKHOLE route that is no request, or NO_EXPORT_SUBCONFED from a request.
- A customer listed with `0.0.0.0/0 le 24` can blackhole both /1s.
- The guard against emptied lists misses a customer that becomes a client, and perhaps an `allow_origins_file` that moves to an empty path.
- A ninth overlapping change of export policy still sends the whole table again.
- `drain`, `enable` and `drain --keep` within the first wait may let the first drain close the session.
- The count of origins stays too high after it overflows. `ecmp_set_of` and `precedence_of` are quadratic in the offers.
- One oversized RPKI cache may get a healthy one's records refused. Own routes from `announce` are never refused for memory.

## Tools

- `kestrel-members` has no `fsync` and no lock, and misses a nested AS set that vanishes. bgpq4 1.9 silently dropped an entry such as `13.0.0.0/23^24`.
- Before its first `gaps.json`, a member with a spare port that changes its address may stay frozen.
- `--clean-kernel` stops before other tables if the file names a running daemon's table.
- `postinst` restarts without checking the file, and may fail on a masked unit. The package has not been installed, nor its unit run under systemd.
- `generate --routers 10 --prefixes 100 --shape chain --members 2 --seed 845` gives a router only two sessions (seen).

## The checks

- The lab lets a cut of any length explain a reset, so it would pass a session that falls to a short one.
- The simulator never makes a router *behind*, and its own link always skips dead routes, which is not Linux's default.
- `Liars.BreakNoPromise` is within milliseconds of its limit, so a harmless change in the order of messages can fail it.
- `test_show_advertised_is_not_held.py` does not check the path on a pending line.
