"""An upgrade withdraws no IPv6 route while another program, such as an IGP, removes its own."""

import sys
import time

from harness.border import end_table, withdrawn_from
from harness.kernel import kernel_prefixes
from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal

TABLE = [f"2a00:{1 + index // 1000:x}:{1 + index % 1000:x}::/48" for index in range(50_000)]
IGP = '''
import subprocess, time
ip = subprocess.Popen(["ip", "-batch", "-"], stdin=subprocess.PIPE, text=True, bufsize=1)
while True:
    for verb in ("add", "del"):
        for number in range(1, 26):
            ip.stdin.write(f"route {verb} 2001:db8::{number}/128 via fd00::99 proto ospf\\n")
            time.sleep(0.01)
'''


def check(network: Network, churns: bool, upgrades: bool) -> None:
    kestrel = Upgradable(network, 64500)
    kestrel.more_config = "[fib]\n"
    provider = Speaker(network, 64501).attach(kestrel, "provider")
    customer = Speaker(network, 64502).attach(kestrel, "customer")
    start_with(kestrel, provider, customer)
    for at in range(0, len(TABLE), 500):
        provider.announce(*TABLE[at:at + 500])
    end_table(provider)
    end_table(customer)
    wait_equal(lambda: len(customer.session.routes), len(TABLE))
    if churns:
        kestrel.host.start([sys.executable, "-c", IGP])
    for _ in range(8):
        kestrel.wait_settled()
        if upgrades:
            kestrel.ctl("upgrade")
        time.sleep(2)
        refusals = [line for line in kestrel.log().splitlines() if "refused" in line]
        assert withdrawn_from(customer) == [], refusals


def test_upgrade_misses_ipv6_kernel_routes(network: Network) -> None:
    check(network, churns=True, upgrades=True)


def test_upgrade_misses_ipv6_kernel_routes_control(network: Network) -> None:
    check(network, churns=False, upgrades=True)


def test_churn_without_an_upgrade_control(network: Network) -> None:
    check(network, churns=True, upgrades=False)


def test_a_graceful_restart_leaves_no_unlisted_discard_route(network: Network) -> None:
    kestrel = Kestrel(network, 64500, graceful_restart=True)
    kestrel.more_config = "[fib]\n"
    kestrel.settings["originate"] = TABLE[:10_000]
    kestrel.start()
    kestrel.wait_settled()
    kestrel.stop()
    igp = kestrel.host.start([sys.executable, "-c", IGP.replace("0.01", "0.0005")])
    time.sleep(0.5)
    kestrel.settings["originate"] = TABLE[:10_000:2]
    kestrel.start()
    kestrel.wait_settled()
    igp.kill()
    wait_equal(lambda: len(kernel_prefixes(kestrel.host) ^ set(TABLE[:10_000:2])), 0, patience=10)
