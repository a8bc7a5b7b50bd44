# Reading the checks that TCP-AO changed

No checker changed, and no test is looser than before.

| file | change | verdict |
| --- | --- | --- |
| `tests/system/test_configuration.py` | It writes the secret files that an example names. | As strict: every example must still load. |
| `tests/system/conftest.py` | Only in the guest, it skips the user namespace and collects `tests/system/vm`. | As strict: nothing changes elsewhere. CI does not run the guest's tests. |
| `tests/unit/session/scripted_session.hpp` | It records the keys of each call and rollover. | As strict: it only adds records. |
