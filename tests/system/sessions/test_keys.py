"""What holds for TCP-AO on any kernel. tests/system/vm has the rest."""

import contextlib
import socket

import pytest

from harness.kestrel import Kestrel
from harness.keys import chain, kernel_has_tcp_ao, roll
from harness.network import Network
from harness.paths import KESTRELD
from harness.speaker import BGP_PORT, Speaker


@pytest.mark.parametrize("place", [{"passive": False}, {"passive": True}, {"range": "10.0.0.2/32"}],
                         ids=["called", "passive", "range"])
def test_a_neighbor_with_keys_gets_no_unsigned_session(network: Network,
                                                       place: dict[str, object]) -> None:
    kestrel, unsigned = Kestrel(network), Kestrel(network, 64501)
    entry = kestrel.add_neighbor(unsigned, "peer", keys="ring", **place)
    if "range" in place:
        del entry["address"]
    unsigned.add_neighbor(kestrel, "peer")
    plain = Speaker(network, 64503).attach(kestrel, "peer")
    kestrel.more_config = chain(kestrel, 1)
    unsigned.start()
    kestrel.start()
    plain.connect(kestrel)

    answer = b""
    with unsigned.host.entered(), contextlib.suppress(TimeoutError, ConnectionResetError), \
            socket.create_connection((kestrel.address, BGP_PORT), 2) as call:
        answer = call.recv(1)
    assert not answer
    roll(kestrel, 1, 2, preferred=2)
    assert kestrel.summary()["established"] == 1
    assert unsigned.neighbor(kestrel)["established_count"] == 0
    kestrel.assert_never_reset(plain)

    check = kestrel.host.attempt(KESTRELD, "--check", "--config", kestrel.write_config())
    assert check.returncode == 0
    said = [check.stderr, kestrel.log()]
    if "range" not in place:
        said.append(kestrel.neighbor(unsigned)["last_error"])
        said.append(kestrel.attempt("doctor").stdout)
    for text in said:
        assert ("this kernel lacks TCP-AO" in text) != kernel_has_tcp_ao(), text
        assert "hunter" not in text
