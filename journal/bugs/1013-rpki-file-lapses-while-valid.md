# An RPKI file lapsed after a day, although it said that it was valid for longer

**Found by:** a model that tried a published export of DN42's ROAs, which is valid for five days.

**How it showed:** After a day without a new version, every route was not-found. `--check` gave no warning.

**Cause:** `metadata.valid`, of GoRTR's and OctoRPKI's form, was not read.

**Fix:** Records without an expiry of their own last until `valid`, whether that is more or less than a day. A `valid` of 0 is unset, as in GoRTR. A time may be as late as the year 9999: a bound of 32 bits refused files with `9999999999`, which used to be read. `--check` warns if most records have expired.

**Test:** `tests/unit/config_file/rpki_forms_test.cpp`, which fails without the fix.
