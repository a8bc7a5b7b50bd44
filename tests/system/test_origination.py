"""Our own routes follow the host and the operator."""

import pytest

from harness import tables, wire
from harness.border import OTHER, PREFIX, PREFIX6, Border, withdrawn_from
from harness.cable import Cable
from harness.control import failure
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal


@pytest.fixture(params=["", "[fib]\n"], ids=["without_fib", "with_fib"])
def border(network: Network, request: pytest.FixtureRequest) -> Border:
    border = Border(network)
    border.kestrel.more_config = request.param
    return border


def wait_originated(border: Border, *prefixes: str) -> None:
    wait_equal(lambda: set(border.first.routes()), set(prefixes))


def test_an_aggregate_follows_the_route_to_the_core(network: Network, border: Border) -> None:
    cable = Cable(1, border.host, network.host())
    border.kestrel.more_config += f"""[[originate]]
        prefixes = ["{PREFIX} 100:7", "{PREFIX6}"]
        while_host_has = ["10.255.0.1", "10.255.1.0/24"]
        """
    border.host.ip("route add default via 10.0.0.99", "route add blackhole 10.255.1.0/24")
    border.start()
    assert "no working route or address for 10.255.0.1/32 or 10.255.1.0/24" in \
        border.kestrel.ctl("explain", PREFIX)
    border.host.ip(f"route add 10.255.0.1 via {cable.far.ipv4} protocol ospf")
    wait_originated(border, PREFIX, PREFIX6)
    assert border.first.wait_route(PREFIX).attributes[wire.COMMUNITIES].value == wire.u16(100, 7)
    assert "the host has 10.255.0.1/32" in border.kestrel.ctl("explain", PREFIX)
    assert "follows the host" in failure(border.kestrel, "withdraw", PREFIX)
    cable.far.set_up(False)
    wait_originated(border)
    wait_equal(lambda: kernel_prefixes(border.host), set())
    cable.far.set_up(True)
    wait_originated(border, PREFIX, PREFIX6)
    border.host.ip("route del 10.255.0.1")
    wait_originated(border)


def test_connected_and_static_routes_pass_a_policy(network: Network, border: Border) -> None:
    cable = Cable(1, border.host, network.host())
    border.host.ip("route add default via 10.0.0.99", f"route add blackhole {OTHER}",
                   f"route add {PREFIX} via {cable.far.ipv4} protocol static",
                   "route add 203.0.113.0/24 via 10.0.0.99 protocol ospf")
    border.start()
    border.kestrel.more_config += """[[originate]]
        from = ["connected", "static"]
        policy = [{ if.prefix = ["10.0.0.0/8 le 32", "fd00::/64"], then = "reject" },
                  { set_med = 7 }]
        """
    expected = [PREFIX, OTHER, "192.168.1.0/24", "fd00:1::/64"]
    border.kestrel.write_config()
    assert {(line["prefix"], line["change"]) for line in border.kestrel.query("plan")
            if line["kind"] == "route"} == {(prefix, "gained") for prefix in expected}
    border.kestrel.reload()
    wait_originated(border, *expected)
    assert border.first.wait_route(PREFIX).attributes[wire.MED].value == wire.u32(7)
    assert "No session or route would change" in border.kestrel.ctl("plan")
    cable.near.set_up(False)
    wait_originated(border, OTHER)
    border.kestrel.more_config = border.kestrel.more_config.split("[[originate]]")[0]
    border.kestrel.write_config()
    assert border.kestrel.query("plan")[-1]["lost"] == 1
    border.kestrel.reload()
    wait_originated(border)


def test_announcements_outlive_reloads_and_pass_to_the_file_unbroken(border: Border) -> None:
    kestrel = border.kestrel
    border.start()
    assert kestrel.query("announce", PREFIX, "100:7", "1:2:3")[0]["changed"]
    assert not kestrel.query("announce", PREFIX, "1:2:3", "100:7")[0]["changed"]
    assert border.first.wait_route(PREFIX).attributes[wire.COMMUNITIES].value == wire.u16(100, 7)
    assert "kestrelctl announce" in kestrel.ctl("explain", PREFIX)
    kestrel.settings["originate"] = [PREFIX]
    kestrel.reload()
    wait_equal(lambda: wire.COMMUNITIES in border.first.wait_route(PREFIX).attributes, False)
    del kestrel.settings["originate"]
    kestrel.write_config()
    assert kestrel.query("plan")[-1]["lost"] == 0
    kestrel.reload()
    wait_equal(lambda: wire.COMMUNITIES in border.first.wait_route(PREFIX).attributes, True)
    assert not withdrawn_from(border.first)
    kestrel.ctl("withdraw", PREFIX)
    wait_originated(border)
    assert not kestrel.query("withdraw", PREFIX)[0]["changed"]


def test_a_prefix_can_be_announced_as_soon_as_a_reload_has_unlisted_it(network: Network) -> None:
    count = 300_000
    last = tables.prefix(count - 1)
    kestrel = Kestrel(network, originate_file="own")
    kestrel.host.write("own", "\n".join(f"{tables.prefix(n)} 1:1:{n}" for n in range(count)))
    kestrel.start()
    wait_equal(lambda: kestrel.summary()["routes"], count)

    kestrel.host.write("own", "")
    kestrel.reload()
    kestrel.ctl("announce", last)

    wait_equal(lambda: kestrel.summary()["routes"], 1)
    kestrel.wait_settled()
    [route] = kestrel.query("show", "routes")
    assert route["prefix"] == last and "large_communities" not in route


def test_withdraw_fails_for_an_announced_prefix_that_is_now_listed(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    kestrel.ctl("announce", OTHER)
    kestrel.settings["originate"] = [OTHER]
    kestrel.reload()
    kestrel.wait_settled()

    assert "the file originates" in failure(kestrel, "withdraw", OTHER)

    kestrel.wait_settled()
    assert OTHER in kestrel.routes()
    kestrel.settings["originate"] = []
    kestrel.reload()
    wait_equal(kestrel.routes, {})


def test_bad_commands_and_settings_change_nothing(network: Network) -> None:
    border = Border(network)
    kestrel = border.kestrel
    kestrel.settings["originate"] = [OTHER]
    border.start()
    wait_originated(border, OTHER)
    for words, complaint in [("announce", "PREFIX is missing"),
                             ("announce 192.0.2.1/24", "192.0.2.1/24"),
                             (f"announce {PREFIX} 100:70000", "100:70000"),
                             (f"announce {PREFIX} --lease 0", "--lease"),
                             (f"announce {PREFIX} --lease soon", "--lease"),
                             (f"announce {PREFIX} --leas 3", "--leas"),
                             (f"announce {OTHER}", "the file originates"),
                             (f"withdraw {OTHER}", "the file originates")]:
        assert complaint in failure(kestrel, *words.split())
    for keys, complaint in [("", 'either "prefixes" or "from"'),
                            ("from = 'static'", 'needs a "policy"'),
                            ("from = 'ospf'\npolicy = { set_med = 1 }", "connected"),
                            ("from = 'static'\npolicy = 'absent'", "no policy is called"),
                            ("from = 'static'\npolicy = { prepend = 1 }", "prepends"),
                            (f"prefixes = '{PREFIX}'\nwhile_host_has = []", "is empty"),
                            (f"prefixes = '{PREFIX}'\npolicy = 'x'", 'only with "from"'),
                            (f"prefixes = ['{PREFIX}', '{PREFIX} 1:1']", "listed twice")]:
        kestrel.more_config = f"[fib]\n[[originate]]\n{keys}\n"
        kestrel.write_config()
        assert complaint in failure(kestrel, "reload")
    assert kestrel.summary()["changes"] == 1
