# Other spellings of a ROA's maximum length, and of the file's time, were ignored

**Found by:** a model.

**How it showed:** With `max_length`, a ROA allowed only its own length, so valid routes were rejected. With a time such as `2030-01-01T02:00:00+02:00`, the file never lapsed.

**What validators write.** A model read these in each program's source, and in Routinator's manual.

| program | maximum length | the file's time |
| --- | --- | --- |
| rpki-client | `maxLength` | `buildtime`, in UTC with `Z` |
| Routinator | `maxLength`, and `maxPrefixLength` in its SLURM form, which we refuse | `generated` in seconds, and `generatedTime` |
| FORT and RTRTR | `maxLength` | none |
| GoRTR's form, which OctoRPKI uses | `maxLength` | `generated` and `valid`, in seconds |
| StayRTR | `maxLength` | `buildtime` in any form of RFC 3339, and `generated` |

So other names for the length come from converters and scripts. Go's reader ignores the case of a key, so files that work with StayRTR may have any.

**Fix:** Keys are compared without case, `_` or `-`, and `maxLen` and `maxPrefixLength` are read too. A number may be a string or have a decimal point. A time is Unix seconds or RFC 3339.
A ROA that lacks a known length but has an unknown key with `max` or `len` in it is skipped and named. A time that is not understood, such as one without a zone, refuses the file, unless the file also gives it in a form that is.

**Cost:** `--check` of 800,000 ROAs took 0.71 to 0.98 s of processor time, against 0.78 to 0.94 s before, in three runs each on a busy machine.

**Test:** `tests/unit/config_file/rpki_forms_test.cpp`, which fails without the fix.
