# 1061: Probes kept a very slow link poor

One lost packet starts 250 probes a second, which take about 160 kbit/s. On links shaped to 64 and 128 kbit/s with 1% of loss, the daemons then measured 25% and 15%, and suspected the link. At 512 kbit/s they measured 1.3%.
Each lost probe called for more, so nothing but chance could end it.

Both ends now stop probing for 2 s after a proof of loss, and forget their doubts. Only a packet that is lost afterwards starts them again.

One lost packet still makes such a link poor for 30 s. Telling that from real loss needs trials at two rates, and a slower rate alone would miss the 10 s for finding 5%.

Test: `Gauge.ProbesThatOverloadASlowLinkDoNotKeepEachOtherGoing`.
Its queue holds 250 ms. At 100 ms it could not hold one large packet at 64 kbit/s, and the usual large probe then caused loss by itself.
