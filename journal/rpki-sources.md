# RTR version 2, and a validator's file

ASPA records need version 2 of RTR (draft-ietf-sidrops-8210bis, read in its text of August 2026). Small networks and DN42 run no cache, and have a JSON file.

## Which version to offer

| option | verdict |
| --- | --- |
| version 2 only when a rule tests `aspa` | it spares everyone else the risk. But the reload that adds the rule must reconnect, judges paths without records meanwhile, and `plan` cannot foresee it |
| **always version 2** | one behavior, as the draft's §7 demands. It must then cost an old cache nothing |

So version 2 is on trial until one transfer has ended. An error of any version but "no data", a close, or a PDU that we cannot
parse is followed at once by version 1, and does not count towards the back-off. The draft says to take the version in the Error Report.
We step down by one instead, since StayRTR has been reported to put a wrong one there, and version 0 has no expiry time.

A close may only be a restart. The client already tried the newest version once more after such a guess. The transfer in between
would have emptied the ASPA records for a second, so a guessed version leaves them alone.

## The old layout

Debian's StayRTR 0.5.1 speaks version 2 with flags, a family and a count before the customer. Read in today's layout, its announcement of
two providers is a withdrawal for AS 16777218. Today's withdrawals have exactly 12 bytes and the old PDUs at least 16, so the two can be told apart.

| option | verdict |
| --- | --- |
| report an error, as the draft says, and fall back | a second transfer on each connection, and the log would not say why |
| read both layouts | the old one is for each family, and no current validator writes the input that this StayRTR needs for it |
| **skip such records, and say so** | the ROAs count, and the paths are `unknown` |

An empty list of providers is skipped likewise, and AS 0 beside others is kept, since it matches no path.

## The file

A reload must fail on a bad file, and the file must also be followed between reloads.

| option | verdict |
| --- | --- |
| the records are part of the configuration, like a list | the first version's 25 MB would stay for ever, and an unconfirmed reload would bring old records back |
| the configuration only checks the file, and the feed reads it again | two parses for each reload |
| **one object for each path, shared by the configurations and the feed** | whoever first sees a new inode, size or change time parses it, and the other pays one `stat` |

From there it is one more cache: the same batches, pooling, limits on memory and first wait. There is one exception. A file beside caches may hold
only a few local records, so it does not end the wait for them. The first version let it, which would have passed invalid routes after each start.

The file is polled every second. inotify would need no timer, but misses a changed symbolic link and a network file system, and
records expire by the calendar anyway. After a costly look the pause grows, up to 15 s, or a stale file would rebuild the table every second.

The reload that first names a file builds the table on its own thread. Otherwise `unless.rpki = "valid"` would withdraw every route for a moment.

An 86 MB file in rpki-client's form, with 800,000 real prefixes and 40,000 ASPAs, passes `--check` in 0.66 to 1.12 s and 56 MiB on a busy machine.
It is parsed as a stream, and two thirds of the time are the JSON library's lexer. A second, faster library did not seem worth a dependency for work that is off the loop's
thread and done once for each version of the file.
