"""`explain` names what really takes a prefix from a learned route."""

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.waiting import wait_equal

LEARNED, STATIC, FLOATING, DROPPED = "10.7.0.0/24", "10.8.0.0/24", "10.9.0.0/24", "10.10.0.0/24"


def test_our_own_route_does_not_win_on_preference(network: Network) -> None:
    kestrel = Kestrel(network, originate=[LEARNED])
    customer = Speaker(network, 701).attach(kestrel, "customer", **{"import": "high"})
    kestrel.more_config = "[[policy.high]]\nset_preference = 1000\n"
    start_with(kestrel, customer)
    customer.announce(LEARNED)
    wait_equal(lambda: [offer["reason"] for offer in kestrel.query("show", "route", LEARNED)],
               ["best: originated by this router",
                "lost: a route that this router originates wins whatever the preference"])


def test_a_route_of_the_host_that_comes_first_is_named(network: Network) -> None:
    kestrel = Kestrel(network)
    provider = Speaker(network, 701).attach(kestrel, "provider")
    kestrel.more_config = "[fib]\n"
    kestrel.host.ip(f"route add {LEARNED} via 10.0.0.99", f"route add {STATIC} via 10.0.0.99",
                    f"route add {FLOATING} via 10.0.0.99 metric 5000",
                    f"route add blackhole {DROPPED}")
    start_with(kestrel, provider)
    provider.announce("0.0.0.0/0", LEARNED, FLOATING)
    wait_equal(lambda: len(kestrel.routes()), 3)

    for prefix in (LEARNED, STATIC):
        text = kestrel.ctl("explain", prefix)
        assert f"follows this host's own route {prefix}, which leads to 10.0.0.99" in text
        assert "follows 0.0.0.0/0" not in text
    assert "a route of this host comes first" in kestrel.ctl("show", "route", LEARNED)
    assert kestrel.query("explain", DROPPED) == [
        {"kind": "host", "prefix": DROPPED, "reason": "drops it"}]
    assert "host" not in kestrel.ctl("explain", FLOATING) + kestrel.ctl("explain", "9.9.9.9")
