"""One day on a border router, with BIRD and FRR as its neighbors."""

from harness.kestrel import Kestrel, Record
from harness.network import Network
from harness.peers import Bird, Frr
from harness.waiting import wait_equal, wait_for

OURS = "192.0.2.0/24"
SHOP, SHOP_IPV6, STOLEN = "198.51.100.0/24", "2001:db8:5::/48", "100.64.0.0/24"
FRIEND = "203.0.113.0/24"  # the peer's, which the provider reaches too
FRIEND_ONLY = "203.0.114.0/24"
INTERNET, UNWANTED = "198.18.0.0/16", "198.19.0.0/16"

TIGHTER = """
[[policy.from-transit]]
name = "nothing from AS 666"
if.origin_as = 666
then = "reject"
"""


class Border:
    def __init__(self, network: Network) -> None:
        self.kestrel = Kestrel(network, 64500, originate=[OURS])
        self.customer = Bird(network, 64501, options="local role customer;")
        self.peer = Frr(network, 64502, options="local-role peer")
        self.provider = Bird(network, 64503)
        self.customer_keys = self.kestrel.add_neighbor(self.customer, "customer", name="shop")
        self.kestrel.add_neighbor(self.peer, "peer", name="friend")
        self.provider_keys = self.kestrel.add_neighbor(self.provider, "provider", name="transit")

    def expect(self, *, customer: set[str], peer_and_provider: set[str]) -> None:
        """What each neighbor itself says that it has from us."""
        wait_equal(lambda: set(self.customer.routes()), customer)
        wait_equal(lambda: set(self.peer.routes()), peer_and_provider)
        wait_equal(lambda: set(self.provider.routes()), peer_and_provider)

    def plan(self) -> list[Record]:
        return self.kestrel.query("plan", str(self.kestrel.write_config()))

    def line_of(self, text: str) -> int:
        lines = self.kestrel.write_config().read_text().splitlines()
        return next(number for number, line in enumerate(lines, 1) if text in line)


def bring_up_three_neighbors(border: Border) -> None:
    border.kestrel.start()
    for neighbor, prefixes in ((border.customer, [SHOP, SHOP_IPV6, STOLEN]),
                               (border.peer, [FRIEND, FRIEND_ONLY]), (border.provider, [INTERNET])):
        neighbor.start(border.kestrel)
        for prefix in prefixes:
            neighbor.announce(prefix)
    border.provider.announce(FRIEND, "bgp_path.prepend(64502);")
    border.provider.announce(UNWANTED, "bgp_path.prepend(666);")
    border.kestrel.ctl("wait", "established")
    border.expect(customer={OURS, FRIEND, FRIEND_ONLY, INTERNET, UNWANTED},
                  peer_and_provider={OURS, SHOP, SHOP_IPV6, STOLEN})


def filter_the_customer(border: Border) -> None:
    border.kestrel.host.write("shop.txt", f"{SHOP}\n{SHOP_IPV6}\n")
    border.customer_keys["allow_prefixes_file"] = "shop.txt"
    border.kestrel.reload()
    border.expect(customer={OURS, FRIEND, FRIEND_ONLY, INTERNET, UNWANTED},
                  peer_and_provider={OURS, SHOP, SHOP_IPV6})


def find_out_why_a_route_was_rejected(border: Border) -> None:
    explanation = border.kestrel.ctl("explain", "100.64.0.77")
    assert STOLEN in explanation and "rejected" in explanation
    assert f"kestrel.toml:{border.line_of('allow_prefixes_file')}" in explanation
    sent = {record["name"]: record["sent"] for record in border.kestrel.query("explain", INTERNET)
            if record["kind"] == "export"}
    assert sent == {"shop": True, "friend": False, "transit": False}


def make_a_typo(border: Border) -> None:
    before = border.kestrel.routes()
    border.provider_keys["import"] = "from-transit"
    border.kestrel.more_config = TIGHTER.replace("origin_as", "orign_as")
    line = border.line_of("orign_as")
    refusal = border.kestrel.attempt("reload")
    assert refusal.returncode != 0
    assert f"kestrel.toml:{line}" in refusal.stderr and "origin_as" in refusal.stderr
    assert border.kestrel.routes() == before


def tighten_policy(border: Border) -> None:
    border.kestrel.more_config = TIGHTER
    plan = border.plan()
    assert [(each["prefix"], each["change"]) for each in plan if each["kind"] == "route"] == [
        (UNWANTED, "lost")]
    assert {each["name"]: (each["session"], each["accepted_lost"], each["advertised_lost"])
            for each in plan if each["kind"] == "neighbor"} == {
        "shop": ("kept", 0, 1), "transit": ("kept", 1, 0)}
    assert UNWANTED in border.kestrel.routes()

    border.kestrel.reload()

    border.expect(customer={OURS, FRIEND, FRIEND_ONLY, INTERNET},
                  peer_and_provider={OURS, SHOP, SHOP_IPV6})
    assert "nothing from AS 666" in border.kestrel.ctl("explain", UNWANTED)
    border.kestrel.assert_never_reset(border.customer, border.peer, border.provider)


def drain_the_peer(border: Border) -> None:
    answer = border.kestrel.query("drain", "friend", "--keep", "--wait", "0")
    assert [record["prefix"] for record in answer if "prefix" in record] == [FRIEND_ONLY]
    wait_equal(lambda: border.customer.routes().get(FRIEND), (64500, 64503, 64502))
    wait_for(lambda: "graceful-shutdown" in border.peer.command(f"show bgp ipv4 unicast {OURS}"),
             "FRR to see the community")

    border.kestrel.ctl("drain", "friend", "--wait", "0", "--message", "new line card")

    wait_equal(lambda: set(border.customer.routes()), {OURS, FRIEND, INTERNET})
    wait_for(lambda: "new line card" in border.peer.host.log.read_text(), "the message")


def bring_the_peer_back(border: Border) -> None:
    border.kestrel.ctl("enable", "friend")
    wait_equal(lambda: border.customer.routes().get(FRIEND), (64500, 64502))
    border.expect(customer={OURS, FRIEND, FRIEND_ONLY, INTERNET},
                  peer_and_provider={OURS, SHOP, SHOP_IPV6})
    assert "graceful-shutdown" not in border.peer.command(f"show bgp ipv4 unicast {OURS}")


def test_an_operators_day(network: Network) -> None:
    border = Border(network)
    bring_up_three_neighbors(border)
    filter_the_customer(border)
    find_out_why_a_route_was_rejected(border)
    make_a_typo(border)
    tighten_policy(border)
    drain_the_peer(border)
    bring_the_peer_back(border)
    border.kestrel.assert_never_reset(border.customer, border.provider)
