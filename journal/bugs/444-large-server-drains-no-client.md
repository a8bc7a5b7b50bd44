# A large route server drained only some clients at a stop, and then none

**Found by:** a model running 6396996 as an exchange's operator would.

**How it showed:** Of 1,000 members, the first got every route again with GRACEFUL_SHUTDOWN, and the last got none. The first remedy sent it to nobody if the clients held over ten million routes together.

**Cause:** A stop had 3 s to send, and those members held 8 GB of routes.

**Fix:** Every client is drained. A server whose clients hold over ten million routes waits for up to 50 s in place of 3, and goes on as soon as all is sent.

**Why a limit:** A client that has stopped reading would otherwise keep the daemon for ever. With the rest of a stop, 50 s stay within the 60 s of promise 3.
The first version waited for 60 s, so the stop took longer than that. Four seeds of the full memory sweep (5, 7, 69 and 71), whose providers never read, showed it before that run was ended.
Smaller routers keep their 3 s, since the manual has promised them a stop within 10 s.

**Test:** `test_a_large_route_server_drains_its_first_and_its_last_client`, which failed before. `LargeServer.TellsEveryClientOfAStop` replaces the test that no client is told.

**Cost:** Such a server's stop takes as long as its slowest client reads, up to a minute. It routes all the while, and a second signal still ends the wait.

Such a stop also took long turns, which was [bug 705](705-a-large-servers-walk-takes-long-turns.md).
