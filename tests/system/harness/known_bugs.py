"""Tests of open bugs. Such a test must fail, and only at the assertion that shows its bug."""

from contextlib import AbstractContextManager
from types import TracebackType

import pytest


class KnownBug(AssertionError):
    pass


def known_bug(reason: str) -> pytest.MarkDecorator:
    """The test fails once the bug no longer shows."""
    return pytest.mark.xfail(reason=reason, raises=KnownBug, strict=True)


def known_race(reason: str) -> pytest.MarkDecorator:
    """The bug shows only in some runs or on some hosts, so a pass proves nothing."""
    return pytest.mark.xfail(reason=reason, raises=KnownBug, strict=False)


class symptom(AbstractContextManager[None]):
    """A failed `assert` in the block is the bug. One in a function that the block calls is not."""

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        if isinstance(error, AssertionError) and traceback and not traceback.tb_next:
            raise KnownBug(*error.args) from error
