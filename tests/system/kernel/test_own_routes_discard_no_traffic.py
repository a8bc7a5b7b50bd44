"""An own default route, or an own part of a customer's prefix, discards no packets."""

import pytest

from harness.border import end_table
from harness.kernel import gateway_to, kernel_routes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.traffic import doors_taken, make_router
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

BLOCKS = {4: ("45.10.0.0/22", "45.10.2.0/23", "45.10.3.0/24", "45.10.3.9"),
          6: ("2a0a::/29", "2a0a:1::/32", "2a0a:1:3::/48", "2a0a:1:3::9")}
DEFAULTS = {4: ("0.0.0.0/0", "9.9.9.0/24", "9.9.9.9"), 6: ("::/0", "2a0b::/48", "2a0b::9")}
each_family = pytest.mark.parametrize("version", [4, 6])


def start_border(network: Network, fib: str = "",
                 **settings: object) -> tuple[Kestrel, Speaker, Speaker]:
    kestrel = Kestrel(network, 64500, **settings)
    kestrel.more_config = f"[fib]\n{fib}"
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, provider, customer)
    for speaker in (provider, customer):
        end_table(speaker)
    return kestrel, provider, customer


def wait_gateway(kestrel: Kestrel, address: str, neighbor: Speaker | Kestrel | None) -> None:
    gateway = neighbor.host.address(6 if ":" in address else 4) if neighbor else None
    wait_equal(lambda: gateway_to(kestrel.host, address), gateway)
    kestrel.wait_settled()
    assert gateway_to(kestrel.host, address) == gateway


@each_family
def test_a_customers_traffic_still_arrives(network: Network, version: int) -> None:
    block, _, part, address = BLOCKS[version]
    kestrel, provider, customer = start_border(network)
    make_router(customer.host, block)
    provider.announce(DEFAULTS[version][0])
    customer.announce(block)
    provider.wait_route(block)
    kestrel.ctl("announce", part)
    wait_equal(lambda: provider.routes().get(part), (64500,))
    assert doors_taken(kestrel.host, part, {"door": (customer.host, "eth0")}) == ({"door"}, 0)

    customer.withdraw(block)
    wait_gateway(kestrel, address, None)  # and not the provider, which would send it back
    customer.announce(block)
    wait_gateway(kestrel, address, customer)
    kestrel.ctl("announce", part, "65535:666")
    wait_gateway(kestrel, address, None)
    kestrel.ctl("announce", part)
    wait_gateway(kestrel, address, customer)
    customer.disconnect()
    wait_gateway(kestrel, address, None)


@each_family
def test_only_the_nearest_wider_route_counts(network: Network, version: int) -> None:
    block, half, part, address = BLOCKS[version]
    kestrel, provider, customer = start_border(network, originate=[part])
    customer.announce(block)
    wait_gateway(kestrel, address, customer)
    provider.announce(half)
    wait_gateway(kestrel, address, None)
    provider.withdraw(half)
    wait_gateway(kestrel, address, customer)
    kestrel.ctl("announce", half)
    wait_gateway(kestrel, address, customer)


@pytest.mark.parametrize("fib", [
    "discard_unused = true", 'install = [{ if.prefix = "45.10.0.0/22", then = "reject" }]'])
def test_settings_keep_the_discard_route(network: Network, fib: str) -> None:
    block, _, part, address = BLOCKS[4]
    kestrel, provider, customer = start_border(network, fib, originate=[part])
    provider.announce("0.0.0.0/0")
    customer.announce(block)
    provider.wait_route(block)
    wait_gateway(kestrel, "9.9.9.9", provider)
    wait_gateway(kestrel, address, None)


def test_a_colleagues_customer_gets_the_part_once_it_cannot_loop(network: Network) -> None:
    block, _, part, address = BLOCKS[4]
    near, far = Kestrel(network, originate=[part]), Kestrel(network)
    customer = Speaker(network, 64502).attach(far, "customer")
    for one, other in ((near, far), (far, near)):
        one.add_neighbor(other, None)
        one.more_config = "[fib]\n"
    near.start()
    start_with(far, customer)
    customer.announce(block)
    end_table(customer)
    wait_for(lambda: "could send them back" in near.log() or None, "the warning")
    wait_gateway(far, address, near)
    wait_gateway(near, address, None)
    far.ctl("announce", part)
    wait_gateway(far, address, customer)
    wait_gateway(near, address, far)
    far.ctl("withdraw", part)
    wait_gateway(near, address, None)


@each_family
@pytest.mark.parametrize("is_listed", [False, True])
def test_an_own_default_route(network: Network, version: int, is_listed: bool) -> None:
    default, outside, address = DEFAULTS[version]
    part = BLOCKS[version][2]
    kestrel, provider, customer = start_border(network, originate=[part, default][:1 + is_listed])
    if not is_listed:
        kestrel.ctl("announce", default)
    make_router(provider.host, outside)
    assert customer.wait_route(default).path == (64500,)
    provider.wait_route(part)
    assert "default" not in {route["dst"] for route in kernel_routes(kestrel.host)}

    provider.announce(default)
    wait_gateway(kestrel, address, provider)
    assert doors_taken(kestrel.host, outside, {"door": (provider.host, "eth0")}) == ({"door"}, 0)
    assert set(provider.routes()) == {part} and customer.routes()[default] == (64500,)
    explanation = kestrel.ctl("explain", default)
    assert "goes only to customers" in explanation and "the kernel forwards by it" in explanation
    provider.withdraw(default)
    wait_gateway(kestrel, address, None)
    assert customer.routes()[default] == (64500,)

    kestrel.settings["originate"] = [part]
    kestrel.reload()
    kestrel.ctl("withdraw", default)
    customer.wait_withdrawn(default)


def test_two_routers_do_not_follow_each_others_default(network: Network) -> None:
    default, _, address = DEFAULTS[4]
    near, far = (Kestrel(network, originate=[default]) for _ in range(2))
    first, second = (Speaker(network, asn).attach(near, "provider") for asn in (64501, 64502))
    for one, other in ((near, far), (far, near)):
        one.add_neighbor(other, None)
        one.more_config = "[fib]\n"
    far.start()
    start_with(near, first, second)
    first.announce(default)
    second.announce(default, path=(64502, 64503))
    for provider in (first, second):
        end_table(provider)
    wait_equal(lambda: near.neighbor(far)["received"], 1)
    for leaver, heir in ((first, second), (second, None)):
        wait_gateway(near, address, leaver)
        leaver.disconnect()
        wait_gateway(near, address, heir)
    wait_gateway(far, address, None)

    near.settings["originate"] = []
    near.reload()
    first.connect(near)
    near.ctl("announce", "192.0.2.0/24")
    first.wait_route("192.0.2.0/24")
    wait_gateway(near, address, far)
    assert default not in first.routes()


@pytest.mark.parametrize("community", ["", "65535:65281"])
def test_a_colleague_keeps_its_providers_default(network: Network, community: str) -> None:
    default, _, address = DEFAULTS[4]
    near, far = Kestrel(network, originate=[f"{default} {community}"]), Kestrel(network)
    provider = Speaker(network, 64501).attach(far, "provider")
    for one, other in ((near, far), (far, near)):
        one.add_neighbor(other, None)
        one.more_config = "[fib]\n"
    near.start()
    start_with(far, provider)
    end_table(provider)
    wait_gateway(far, address, near)
    provider.announce(default)
    wait_gateway(far, address, provider)
    wait_gateway(near, address, far)


@each_family
def test_two_borders_that_originate_a_default_back_each_other_up(network: Network,
                                                                 version: int) -> None:
    default, _, address = DEFAULTS[version]
    near, far = borders = [Upgradable(network, originate=[default]) for _ in range(2)]
    first, second = (Speaker(network, 64501 + at).attach(borders[at], "provider") for at in (0, 1))
    for one, other in ((near, far), (far, near)):
        one.add_neighbor(other, None)
        one.more_config = "[fib]\n"
    for border, provider in ((near, first), (far, second)):
        start_with(border, provider)
        provider.announce(default)
        end_table(provider)
    wait_gateway(near, address, first)
    wait_gateway(far, address, second)

    second.withdraw(default)
    wait_gateway(far, address, near)
    for border in borders:
        assert "No session or route would change" in border.ctl("plan", str(border.write_config()))
        border.upgrade()
    wait_gateway(far, address, near)
    first.withdraw(default)
    wait_gateway(near, address, None)
    wait_gateway(far, address, None)
    second.announce(default)
    wait_gateway(near, address, far)

    far.settings["originate"] = []
    far.reload()
    wait_equal(lambda: far.routes()[default], (second.asn,))
