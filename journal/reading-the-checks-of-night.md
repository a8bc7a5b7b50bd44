# Reading the checks that came with `doctor`

No existing test or checker was changed or removed. Three files gained tests.

| file | verdict |
| --- | --- |
| `tests/system/test_plan.py` | It compares `plan --lose` with the real loss of each neighbor, prefix by prefix. The older tests are untouched. |
| `tests/system/test_installation.py` | It has two more assertions on completion. |
| `tests/unit/router/history_test.cpp` | It checks churn against the test's own record, exactly when the log has room. The older checks are untouched. |
