"""A reload that sets `send_backup` is refused if there is no room for it, and costs no session."""

import time

import pytest

from harness import tables
from harness.kestrel import Kestrel
from harness.known_bugs import known_bug, symptom
from harness.network import Network, small_pages
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

pytestmark = pytest.mark.memory

ROUTES = 300_000


class Border:
    """A router near its limit, whose file has just gained `send_backup` for six colleagues."""

    def __init__(self, network: Network, room_mib: int, export: str = "all") -> None:
        self.kestrel = kestrel = Kestrel(network)
        kestrel.more_config = "[policy]\nall = {then = 'accept'}\nnone = {then = 'reject'}"
        self.provider = Speaker(network, 64501).attach(kestrel, "provider")
        self.colleagues = [Speaker(network, 64500).attach(kestrel, None, hold_time=90,
                                                          export=export) for _ in range(6)]
        with small_pages():
            start_with(kestrel, self.provider, *self.colleagues)
        self.provider.send(tables.announcements(self.provider, range(ROUTES), 50))
        wait_equal(lambda: kestrel.neighbor(self.provider)["received"], ROUTES)
        kestrel.wait_settled()
        kestrel.leave_memory(room_mib << 20, before_margin=True)
        for neighbor in kestrel.neighbors[1:]:
            neighbor["send_backup"] = True
        kestrel.write_config()

    def assert_keeps(self, *speakers: Speaker) -> None:
        self.kestrel.wait_settled()
        time.sleep(2)
        self.kestrel.assert_never_reset(self.provider, *speakers)


@pytest.mark.parametrize("room_mib", [2, 5, 10, 16, 200])
def test_no_session_is_closed(network: Network, room_mib: int) -> None:
    border = Border(network, room_mib)
    plan, refusal = border.kestrel.attempt("plan"), border.kestrel.attempt("reload").stderr
    if refusal:
        assert "not enough memory" in refusal and room_mib != 200
    else:
        assert plan.stdout == "No session or route would change.\n"
    border.assert_keeps(*border.colleagues)


@pytest.mark.parametrize("room_mib", [2, 5])
def test_a_forced_reload_costs_only_those_sessions(network: Network, room_mib: int) -> None:
    border = Border(network, room_mib)
    border.kestrel.ctl("reload", "--force")
    border.assert_keeps()


@known_bug("a reload's need is only estimated")
def test_a_reload_that_fits_is_accepted(network: Network) -> None:
    border = Border(network, room_mib=5, export="none")
    refusal = border.kestrel.attempt("reload").stderr
    border.kestrel.ctl("reload", "--force")
    border.assert_keeps(*border.colleagues)
    with symptom():
        assert not refusal
