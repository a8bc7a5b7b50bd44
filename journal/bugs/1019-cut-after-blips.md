# A dual-homed customer lost 7 s of packets in a cut that followed two blips

**Found by:** a model that measured real packets on delayed links.

**Cause:** A link's third outage in a minute never withdrew its routes. The provider's upstream preferred them, so it did not turn to the second provider until the hold timer.

**Fix:** A flapping link is no longer spared if it leads to a customer that is known to be multi-homed. [The entry on blips](../blips.md) has the design and its figures.

**Test:** the stories `Blips`.

**Left:** Outages under 0.9 s withdraw nothing, so a distant link that flaps faster than that keeps its traffic. If the provider has seen no backup, and the customer's report of the loss cannot reach it, the routes still stay until the hold timer.
