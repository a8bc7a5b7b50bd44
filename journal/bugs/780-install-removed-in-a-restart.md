# A graceful restart that removed `install` withdrew routes that worked

**Found by.** A model trying to break the fix of [502](502-partly-emptied-kernel.md), which caused it.

**How it showed.** A reload made `install` reject a provider's routes, and a restart took the rules away again. A customer lost those routes until the provider was back.

**Cause.** A tagged link without routes counts as lost, unless there are `install` rules. That was asked of the new file, but it was the earlier run's rules that had left the link without routes.

**Fix.** A run with `install` rules removes the link tags, and writes none. So a tag is only ever left by a run whose kernel had every route.

**Test.** `test_routes_that_install_has_come_to_reject_are_not_lost` in `tests/system/restarts/test_emptied_kernel_is_called_preserved.py`.

At first a removed tag never came back in that run, since the writer refuses to make an object again that vanished. The model that wrote the fix found that, and `test_after_install_rules_have_come_and_gone` shows it.

**Cost.** With `install` and `graceful_restart`, each reload lists the kernel's nexthop objects. That was not measured.
A reload that removes the rules brings the tags back, since [781](781-untagged-link-is-called-preserved.md).
