# A flapping link cost a single-homed customer every return, and a site its provider's table

**Found by:** a model that measured real packets on delayed links, before the first fix of [bug 1019](1019-cut-after-blips.md) was released.

**Cause:** That fix took a default route, a report that came through a peer, or a backup for one prefix as proof of another way. Without any, it withdrew once to find out.

**Fix:** Only a customer's flapping link is cut, and only if all its prefixes have a way through another AS, or it reports another provider. [The entry on blips](../blips.md#what-the-first-rule-got-wrong) has the figures.

**Test:** six of the stories `Blips`.
