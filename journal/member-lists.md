# Never leaving a member file that the daemon refuses

The exchange's own router in the export, or a mistyped override, gave a `members.toml` with which the daemon neither
reloaded nor started. And bgpq4 1.9 exits 0 when a set is unknown, when the registry answers with an error, and when it
does not understand a name.

| how to check the result | verdict |
| --- | --- |
| repeat the daemon's rules in Python | two copies of about 40 keys' rules, and blind to the main file |
| write, run `kestreld --check`, and undo | a restart in between fails, and a crash leaves the bad file |
| check a copy of the main file | relative paths and globs in it would have to be rewritten |
| `kestreld --check --draft` | chosen. Bisection finds the refused sessions, so no message is parsed |

Only a new session is left out when refused. One that was there before points to a change in the main file, and leaving
it out would end a healthy session.

bgpq4 cannot tell a vanished set from an empty one. Keeping the old lists in both cases would freeze every member that has one
dead name among its sets, so they are kept only if they would lose something. One member's trouble still exits 0,
because the documented `kestrel-members && kestrelctl reload` would otherwise update nobody.

## An emptied list, in the daemon

The tool never empties a list, but an exchange may run bgpq4 itself, and one empty file then had every reload refused. Now that client keeps its whole import filter, and the others are updated.
Keeping just the list would need each file's entries in memory beside the compiled filters. Other neighbors' lists and named ones still refuse the reload, as 0.2.0's manual says.
