# A lost further path outlasts its deadline behind a stalled kernel

**Open.** It breaks promise 2, and has no test.

**Found by.** `tests/history/together` with seed 314318243, while other programs held Linux's routing lock for up to 10 s at a time.

**How it showed.** A reflector's ADD-PATH client held a customer's path and a further one. The customer withdrew its route and announced it again, which then seems to have waited for the kernel.
The further path's source had been paused just before, and its hold timer expired after 9 s. That path was withdrawn 11.7 s later, or 20.7 s after the failure, where 14 s are promised.

**Cause, from reading the code.** `PathSender::await_successor` keeps a dead path while it is the neighbor's only one, and calls `Waits::impose_deadline`. That takes the deadline of the row's former best route,
whose source was healthy, so the time counts from the detection. The 11.7 s fit that: the deadline, less the time to withdraw.

**A likely fix.** Count from the `last_heard` of the dead path's own source, or of the earliest of `Waits::recent_failures()`. A simulator's story with a stalled kernel should show it first.
