# Two ADD-PATH reflectors with `set_next_hop = "self"` forwarded to each other for good

**Found by.** A model testing the core.

**How it showed.** The reflectors were each other's clients, and nearer to each other than to their common client. Each chose the other's copy of the client's route, with no fault and no `multipath`. Without ADD-PATH one of them goes back to the client.

**Cause.** A reflector that used the other's copy still sent it the client's route as a further path, with itself as the next hop. A reflected path was allowed to tie with the route in use, and the IGP cost then made it win.

**Fix.** A path whose next hop is our own must lose to the reflected route in use, at every neighbor that does not get that route from us. It leaves with a LOCAL_PREF one lower. If the path itself has preference 0, as a drained client's has, it is not sent.

**Test.** `tests/system/add_path/test_next_hop_self_spares_make_a_loop.py`. Its two triggers fail without the fix. The finder's script with three daemons passes.

**Cost.** With preference 0, the other reflector has one path fewer, which would have led back to it. No time was measured.
