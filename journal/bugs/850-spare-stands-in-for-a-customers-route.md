# A reflector withdrew a customer's route that had only gained a better link

**Found by:** a model testing the core.

**How it showed:** A reflector with `[fib]` sent its client a customer's route and, with ADD-PATH, a peer's. When the customer's route was replaced, the client withdrew 900 of 900 prefixes from its provider, although nothing had failed.

**Cause:** While a successor waits for the kernel, the old path was withdrawn if the recipient held any other that works. The client turned to the peer's route, which may not go to a provider.

**Fix:** For an iBGP neighbor, a path stands in for the awaited one only if it may go to the same neighbors. Otherwise the old path stays until its successor goes out or its deadline comes, as it does without ADD-PATH.

**Test:** `tests/system/add_path/test_add_path_reflector_withdraws_a_customer.py`.

**Cost:** A cell does not record the reach of a path that is gone. So if a prefix's first customer's route is waiting for the kernel just when a peer's route dies, that dead path stays for the wait too, although the client has a second peer's route.
The deadline still bounds it. This follows from the code, and processor time was not measured.
