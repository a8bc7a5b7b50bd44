# `doctor` had a finding beside ordinary feeds

**Found by:** a model that replayed real providers' UPDATEs at their recorded pace.

**How it showed:** In three of five replays of two minutes, `doctor` named a distant prefix as an `oscillating_prefix`. A router with such a provider would seldom have been healthy.

**Cause:** A distant prefix counted if it had a part in a tenth of all setbacks. By a script's estimate, 55 of the 167 peers in four recordings of RIS and RouteViews have such a prefix at some time, and one has a share of 82%.

**Fix:** A distant prefix counts only if fewer than ten prefixes have setbacks, or if it has a part in nine tenths of them. That leaves one of the 167, whose only changing prefix flaps. The five replays are silent.

**Test:** `OfADistantPrefixIsNotNamedThoughItCausesMostOfAFeedsChanges` in `tests/unit/control/oscillation_test.cpp`.
