# The lab called a correct kernel table wrong

**Found by.** a model testing the lab

**How it showed.** `kestrel-lab run --forwarding` said "promise 3 broken" if a member had a prefix and a part of it

**Cause.** Each own prefix has a `local` route in the lab. Since the fix of bug 190, the daemon leaves out the `unreachable` route of a prefix that a wider
route of the host delivers. The lab still demanded it.

**Fix.** The lab demands that such a route is absent, unless a learned route lies between the two

**Test.** `tests/lab/test_lab.py::test_own_prefixes_may_lie_within_each_other`

**Cost.** None
