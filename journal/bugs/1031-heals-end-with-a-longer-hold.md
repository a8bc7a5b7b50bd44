# A crowded heal ends with a longer hold (1031)

**Fixed.** It was a regression against e0211dd8.

**Found by:** a comparison among 2,400 daemons on 32 quiet cores, with [the usual mesh](../where-the-time-goes.md), `--seed 8101 --cut partition --brief --rounds 3`.

**How it shows:** Most heals end with a hold of about 1.5 s, or twice that, where e0211dd8 has none or one of 0.75 s. All tables end right. Each row below has nine heals, and each pair of rows ran in turn.

| commit | median time from 90% to the last router, s | heals with a hold of over 1 s | median heal, s (range) |
| --- | --- | --- | --- |
| e0211dd8 | 0.71 | 0 | 7.34 (4.20–8.94) |
| 3c5d456b | 1.51 | 7 | 8.82 (4.21–11.03) |
| 2df59e4f, the same daemon | 1.13 | 6 | 8.37 (3.99–10.08) |
| that with the patch below | 1.54 | 7 | 8.75 (4.14–9.28) |

**A wrong guess.** A route stays for 1.4 s if its backup is a colleague's and can be asked about, and for 0.7 s otherwise. [Questions by example](../asking-about-loose-routes.md) moved the routes outside catalogs into the first kind, which fitted the factor of two.
[A patch](../experiments/questions-lengthen-no-stay.patch) gives those stays their old length, and has a test. It left the heals as they were, so it was not kept. The partitions' worst tail was 0.62 s with it and 1.43 s without, but their median tail was longer.

**Cause:** A router waited for the answer to a question that it had never sent. If a neighbor asks about a route for which we have neither a number nor an example prefix, a timer of 0.1 s stands in for our own question.
If a second neighbor then supplied an example, the wait became that for a real question, but none went out. Every other answer from the source prolonged it, so it ran out 1.45 s after the heal's last activity, and held up all who had asked.
A log of the waits that ran out showed two to four such questions, all by example, at the end of each slow heal.

**Fix:** A path records whether its question was sent, and a timer gives way to a question as soon as one is possible.

| the same mesh, with that log | time from 90% to the last router in each heal, s |
| --- | --- |
| 3a5d69de | 0.44, 1.70, 1.48 |
| with the fix | 0.08, 0.09, 0.10, 0.09, 0.14, 0.14 |

The heals took 3.6 to 7.7 s with the fix, against 6.7 to 9.8. The two rows ran on different machines of one kind, and not in turn.

**Test:** `RouteQuestions.AQuestionIsPassedOnThoughATimerStandsInForAnEarlierOne`.
