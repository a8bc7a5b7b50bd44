# A renamed client's emptied list took effect

**Found by.** A model testing the operator's tools.

**How it showed.** The reload that gave a client a `name` also withdrew its routes, as its list file was empty.

**Cause.** The guard had a rule of its own for finding the earlier client: by name, and after the first fix also by address. It missed a
client that took another's name, or entered or left a range. Other neighbors' lists were known by their paths and the neighbor's name, so
it also missed a customer that became a client, the reverse, and a renamed neighbor or an `allow_origins_file` that moved to an empty file.

**Fix.** It asks the reload's own rule (`core/config/succession.hpp`), and then the ranges of the same AS that overlap. Each neighbor
has the sizes of its lists. Where both the old and the new one are clients, the old rules are kept. Otherwise the reload is refused.

**Test.** `test_renamed_client_loses_its_list.py` and `test_client_loses_its_list_to_a_namesake.py`, in `tests/system/operations`.

**Cost.** None, unless a list is empty.
