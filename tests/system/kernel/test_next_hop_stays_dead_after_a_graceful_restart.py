"""A new session with a next hop's very address makes it usable again, also after a restart."""

import pytest

from harness.add_path import SEND, PathSpeaker
from harness.border import end_table, via
from harness.graceful import RESTARTED, Restart
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

PREFIX, REFLECTED, ANOTHER_EXITS = "20.0.0.0/24", "21.0.0.0/24", "22.0.0.0/24"
EXIT, ANOTHER_EXIT = "172.16.0.9", "172.16.0.10"


@pytest.mark.parametrize("is_graceful, mode", [
    pytest.param(True, 0, id="trigger"), pytest.param(True, SEND, id="add_path"),
    pytest.param(False, 0, id="control")])
def test_a_new_session_revives_its_address(network: Network, is_graceful: bool, mode: int) -> None:
    kestrel = Kestrel(network)
    kestrel.more_config = "[fib]\n"
    reflector = Speaker(network, kestrel.asn).attach(kestrel, None)
    border = PathSpeaker(network, kestrel.asn, kestrel, None, mode, graceful_restart=True)
    border.keys["address"] = EXIT
    border.host.ip(f"address add {EXIT}/32 dev lo",
                   f"route add {kestrel.address} dev eth0 src {EXIT}")
    kestrel.host.ip(*(f"route add {way} via {border.host.ipv4}"
                      for way in ("default", EXIT, ANOTHER_EXIT)))

    def connect_the_border(restart: Restart) -> None:
        border.restart = restart if is_graceful else None
        border.connect(kestrel)
        for name in [f"{PREFIX}#1", f"{PREFIX}#2"] if mode else [PREFIX]:
            border.announce(name, path=(64510,), more=via(EXIT))
        end_table(border)

    start_with(kestrel, reflector)
    connect_the_border(Restart())
    reflector.announce(REFLECTED, path=(64510,), more=via(EXIT))
    reflector.announce(ANOTHER_EXITS, path=(64510,), more=via(ANOTHER_EXIT))
    wait_equal(lambda: kernel_prefixes(kestrel.host), {PREFIX, REFLECTED, ANOTHER_EXITS})
    kestrel.host.ip(f"route del {EXIT}", f"route del {ANOTHER_EXIT}")
    wait_equal(kestrel.routes, {})

    border.disconnect()
    wait_equal(lambda: kestrel.summary()["established"], 1)
    connect_the_border(RESTARTED)

    wait_equal(lambda: [each["accepted"] for each in kestrel.query("show", "neighbors")],
               [1, 2 if mode else 1])
    wait_equal(lambda: kernel_prefixes(kestrel.host), {PREFIX, REFLECTED})
    assert set(kestrel.routes()) == {PREFIX, REFLECTED}
