"""A route server with three members, whose routes meet every common fate."""

from . import wire
from .kestrel import Kestrel
from .network import Network
from .speaker import Speaker, start_with
from .waiting import wait_equal

SHARED, HIDDEN, IPV6 = "1.0.0.0/24", "1.0.1.0/24", "2a00:1::/32"
# North's rejected routes: the reason's code, and its number.
REJECTED = {"1.0.2.0/25": ("prefix_too_long", 1), "10.0.0.0/8": ("bogon_prefix", 3),
            "1.0.3.0/24": ("bogon_as", 4), "1.0.4.0/24": ("foreign_first_as", 7),
            "1.0.5.0/24": ("foreign_next_hop", 8), "2.0.0.0/24": ("prefix_not_listed", 9),
            "1.0.6.0/24": ("origin_not_listed", 10), "1.0.7.0/24": ("transit_free_as", 14),
            "1.0.8.0/24": ("rule", 0), "1.0.9.0/24": ("as_path_loop", 0),
            "1.0.10.0/24": ("route_leak", 0), "1.0.11.0/24": ("as_set", 0),
            "0.0.0.0/0": ("default_route", 0)}
RULES = f"""[policy]
vet = [{{if.path_contains = 3356, then = "reject", reason_code = "transit_free_as"}},
       {{if.prefix = "1.0.8.0/24", then = "reject"}}]
hide = [{{if.prefix = "{HIDDEN}", then = "reject"}}]
"""


class SmallExchange:
    """North and east offer SHARED, and north's wins. A rule keeps HIDDEN from south."""

    def __init__(self, network: Network) -> None:
        self.server = server = Kestrel(network, internet_baseline=True, read_only_control="viewer")
        server.more_config = RULES
        server.host.write("north.txt", f"1.0.0.0/8 le 32\n{IPV6}")
        client = "route-server-client"
        self.north = north = Speaker(network, 101)
        north.attach(server, client, name="north", allow_prefixes_file="north.txt",
                     allow_origins=[101], next_hops=[north.host.ipv6], **{"import": "vet"})
        self.east = Speaker(network, 102).attach(server, client, name="east", description='"<é>"')
        self.south = Speaker(network, 103).attach(server, client, name="south", export="hide")
        start_with(server, north, self.east, self.south)
        self.east.announce(SHARED, path=(102, 101), more={
            wire.MED: wire.u32(5), wire.COMMUNITIES: wire.u16(102, 7),
            wire.LARGE_COMMUNITIES: wire.u32(102, 1, 2, 64500, 1101, 9)})
        north.announce(SHARED, HIDDEN, "1.0.2.0/25", "10.0.0.0/8", "2.0.0.0/24", "1.0.8.0/24",
                       "0.0.0.0/0")
        north.announce(IPV6)
        for third, path in {3: (101, 65000, 101), 4: (7, 101), 6: (101, 7), 7: (101, 3356, 101),
                            9: (101, 64500)}.items():
            north.announce(f"1.0.{third}.0/24", path=path)
        north.announce("1.0.5.0/24", more={wire.NEXT_HOP: wire.packed(self.east.address)})
        north.announce("1.0.10.0/24", more={wire.OTC: wire.u32(7)})
        north.announce("1.0.11.0/24", more={
            wire.AS_PATH: wire.segments([101]) + wire.segments([7, 8], kind=wire.AS_SET)})
        wait_equal(lambda: [line["received"] for line in server.query("show", "neighbors")],
                   [len(REJECTED) + 3, 1, 0])
        server.wait_settled()
