"""Two leaves run examples/leaf.toml, on unnumbered links to a spine of FRR and one of BIRD."""

from harness.cable import Cable
from harness.examples import start_example
from harness.kestrel import Kestrel
from harness.network import Host, Network
from harness.peers.bird_daemon import QUICK_RETRIES, bird_config, bird_session, start_bird
from harness.peers.frr_suite import start_frr_suite
from harness.traffic import arrivals, doors_taken, make_router
from harness.waiting import wait_equal

FAR_RACK = {"10.1.2.0/24": "10.255.0.1", "fd00:1:2::/48": "fd00:ff::1"}  # and who sends to it


def start_frr_spine(host: Host, *links: str) -> None:
    start_frr_suite(host, f"""
        router bgp 65000
          bgp router-id {host.ipv4}
          no bgp ebgp-requires-policy
          neighbor leaves peer-group
          neighbor leaves remote-as external
          neighbor leaves timers connect 1
          neighbor {links[0]} interface peer-group leaves
          neighbor {links[1]} interface peer-group leaves
          address-family ipv6 unicast
            neighbor leaves activate
          exit-address-family
        """)


def start_bird_spine(host: Host, *links: str) -> None:
    sessions = "".join(
        bird_session(65000, "fe80::1", None, f'local fe80::2; interface "{link}"; {QUICK_RETRIES}',
                     ipv4="import all; export all; extended next hop;",
                     ipv6="import all; export all;") for link in links)
    start_bird(host, bird_config(host, f"""
        protocol kernel {{ ipv4 {{ export all; }}; }}
        protocol kernel {{ ipv6 {{ export all; }}; }}
        {sessions}"""))


def test_both_spines_carry_both_families_and_either_may_fail(network: Network) -> None:
    near, far = Kestrel(network), Kestrel(network)
    frr, bird = network.host(), network.host()
    cables = {number: Cable(number, leaf.host, spine) for number, (leaf, spine)
              in enumerate([(near, frr), (near, bird), (far, frr), (far, bird)], 1)}
    for cable in cables.values():
        for end in (cable.near, cable.far):
            end.host.ip(f"address flush dev {end.name} scope global")
    for number, leaf in enumerate((near, far), 1):
        leaf.host.ip(f"address add 10.255.0.{number} dev lo",
                     f"address add fd00:ff::{number} dev lo")
        make_router(leaf.host, f"10.1.{number}.0/24", f"fd00:1:{number}::/48")
    start_example(near, "leaf.toml", {"swp1": "cable1", "swp2": "cable2"})
    start_example(far, "leaf.toml", {
        "swp1": "cable3", "swp2": "cable4", "65101": "65102", "10.255.0.1": "10.255.0.2",
        "fd00:ff::1": "fd00:ff::2", "10.1.1.": "10.1.2.", "fd00:1:1:": "fd00:1:2:"})
    make_router(frr)
    make_router(bird)
    start_frr_spine(frr, "cable1", "cable3")
    start_bird_spine(bird, "cable2", "cable4")
    doors = {"frr": (far.host, "cable3"), "bird": (far.host, "cable4")}

    def wait_carried_by(*spines: str) -> None:
        for prefix in FAR_RACK:
            wait_equal(lambda: doors_taken(near.host, prefix, doors), (set(spines), 0))
    wait_carried_by("frr", "bird")
    for prefix, loopback in FAR_RACK.items():
        assert set(arrivals(near.host, prefix, doors)) == {("frr", loopback), ("bird", loopback)}
        assert near.ctl("explain", prefix).count("carries 1/2 of the traffic") == 2
    wait_equal(lambda: len(far.routes()), 8)
    near.wait_settled()
    assert len(near.query("show", "advertised", "cable1")) == 4  # its own, and no other leaf's

    cables[2].far.set_silent(True)
    wait_carried_by("frr")
    cables[2].far.set_silent(False)
    wait_carried_by("frr", "bird")
    cables[3].near.set_up(False)  # beyond the spine, so it comes as a withdrawal
    wait_carried_by("bird")
