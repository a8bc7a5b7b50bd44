"""A range's disabled neighbor stays so after a rollback (bug 813)."""

from harness import wire
from harness.kestrel import Kestrel
from harness.known_bugs import known_race, symptom
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal, wait_for


def start_with_a_disabled_caller(network: Network, **keys: object) -> tuple[Kestrel, Speaker]:
    kestrel, caller = Kestrel(network), Speaker(network, 64501)
    kestrel.neighbors.append({"range": "10.0.0.0/24", "relationship": "customer", **keys})
    start_with(kestrel, caller)
    kestrel.ctl("disable", caller.address)
    wait_for(caller.session.ended.is_set, "the session to end")
    return kestrel, caller


def is_greeted(kestrel: Kestrel, caller: Speaker) -> bool:
    connection = caller.dial(kestrel)
    received = connection.receive()
    connection.close()
    return received is not None and received[0] == wire.OPEN


def roll_back_a_wrong_as(network: Network, calls_meanwhile: bool) -> None:
    kestrel, caller = start_with_a_disabled_caller(network, asn="external")
    kestrel.neighbors[0]["asn"] = 64502
    kestrel.reload("--confirm", "300")
    if calls_meanwhile:
        connection = caller.dial(kestrel)
        connection.send(caller.open_message())
        connection.ending()
    kestrel.ctl("rollback")
    is_enabled, is_answered = kestrel.neighbor(caller)["enabled"], is_greeted(kestrel, caller)
    with symptom():
        assert not is_enabled and not is_answered


def roll_back_a_move(network: Network, another_calls: bool) -> None:
    kestrel, caller = start_with_a_disabled_caller(network, asn=64501, max_neighbors=1)
    other = Speaker(network, 64501)
    kestrel.add_neighbor(caller, "customer", passive=True)
    kestrel.reload("--confirm", "300")
    assert not kestrel.neighbor(caller)["enabled"]
    if another_calls:
        other.connect(kestrel)
        kestrel.wait_established(other)
    kestrel.ctl("rollback")
    if another_calls:
        other.disconnect()
        wait_equal(lambda: kestrel.summary()["established"], 0)
    is_answered = is_greeted(kestrel, caller)
    with symptom():
        assert not is_answered


@known_race("bug 813, if it has called meanwhile")
def test_rollback_of_a_wrong_as(network: Network) -> None:
    roll_back_a_wrong_as(network, True)


def test_rollback_of_a_wrong_as_control(network: Network) -> None:
    roll_back_a_wrong_as(network, False)


@known_race("bug 813, if its range has filled")
def test_rollback_of_a_move(network: Network) -> None:
    roll_back_a_move(network, True)


def test_rollback_of_a_move_control(network: Network) -> None:
    roll_back_a_move(network, False)
