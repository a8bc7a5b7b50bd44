"""FRR's routes survive. zebra writes a discard route without a nexthop object."""

import time

from harness.kernel import kernel_routes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.frr_suite import start_frr_suite
from harness.waiting import wait_for

AGGREGATE = "198.18.0.0/16"


def check(network: Network, fib: str) -> None:
    kestrel = Kestrel(network, 64500)
    kestrel.more_config = fib
    host = kestrel.host
    start_frr_suite(host, f"""
        router bgp 64510
          bgp router-id 10.0.0.1
          no bgp network import-check
          address-family ipv4 unicast
            network 198.18.1.0/24
            aggregate-address {AGGREGATE}
          exit-address-family
        """)
    kestrel.settings["listen"] = ["10.0.0.1:1179"]
    before = wait_for(lambda: kernel_routes(host, 186), "FRR's route for its aggregate")
    print(before)
    kestrel.start()
    time.sleep(10)
    assert kernel_routes(host, 186) == before
    kestrel.stop()
    assert kernel_routes(host, 186) == before


def test_frr_blackhole_swept(network: Network) -> None:
    check(network, "[fib]\nprotocol = 186\n")


def test_frr_blackhole_swept_control(network: Network) -> None:
    check(network, "[fib]\n")
