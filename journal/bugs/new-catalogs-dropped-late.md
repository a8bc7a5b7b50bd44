# A catalog's memory came back after three minutes, where the manual said two

**Found by.** A model testing the daemon, as a lead. A story in the simulator confirmed it.

**How it showed.** Two minutes after a table was withdrawn, routers still held all its prefixes.

**Cause.** Unused catalogs were looked at once a minute. It took two looks to send FORGET, and a third to find that the neighbors had too.

**Fix.** A catalog that we have forgotten is dropped as soon as the last neighbor has, so 130 s after its last route at the latest. That is checked in turns that the router takes anyway.

**Test.** `LabeledShop.TheirMemoryIsBackAboutTwoMinutesAfterTheLastRoute`.

**Cost.** None measured.

**Failed attempts.** Looking every 20 s, and forgetting at the fourth look, also passed that story. But its extra turns shifted the chance in
seed 10 of the story `Liars`, where one repair then took 1,519 ms more than plain BGP and 1,500 are allowed.
