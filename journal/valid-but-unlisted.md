# RPKI-valid routes that are not in the prefix list

IXP Manager's route servers accept an RPKI-valid route without an IRR object, if its origin is in the member's set. An exchange that moved to Kestrel would lose those routes.
A rule could not mend that, since the list runs before the rules. `allow_rpki_valid` adds `unless.rpki = "valid"` to the list's own rule.

| question | choice | the other way |
| --- | --- | --- |
| no allowed origins are given | warn, and keep a customer's limit of 4,000 origins | refusing would stop those who test origins in their own rules. Silence would let the valid routes of every AS through a list |
| a blackhole that only a ROA covers | rejected | a request is valid at any length, so forging an allowed origin would be enough to cut off an address |
| `kestrel-members` | writes the key with `--allow-rpki-valid`, and only for members that have a list of origins | as a default it would widen every exchange's filters on the night after an upgrade |

After a start, listed routes pass at once. Only the unlisted ones wait for the first records.
