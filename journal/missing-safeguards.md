# Warning of missing safeguards

**The problem.** A model reviewing the defaults found four valid files that are unsafe on the Internet, and `--check` passed each without a word: `[rpki]` that no rule tests,
a customer without a list, a peer without a limit, and no `internet_baseline`.

| option | why not |
| --- | --- |
| refuse such files | released files must still open, and in a private network three of the four are right |
| change the defaults | the baseline rejects private addresses, and no limit or list can be guessed |
| one warning for each neighbor | an exchange would get hundreds, and nobody would read the one that matters |
| warn at every start and reload | the same lines would fill the log of a router that is reloaded hourly |

**The choice.** `--check` prints one line for each kind, with the first neighbor and the number of others. The three that concern the Internet are left out where
our own AS is private, or `internet_baseline = false` says that the session is not on the Internet. `true` brings them back. A neighbor with a private AS needs no baseline, but as a customer it can still leak.

A list is what already lifts a customer's limit on origins, so `0.0.0.0/0 le 24` is none. A customer's `max_prefixes` does not stand in for one, since a leak of ten prefixes passes it.
The examples are tested to have no warning.
