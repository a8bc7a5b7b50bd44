"""Under churn, the looks at an RPKI file on a slow disk do not prevent an upgrade (bug 767)."""

import sys
import threading
import time

from harness import tables
from harness.network import Network
from harness.speaker import Speaker, start_with
from harness.upgrades import Upgradable
from harness.waiting import wait_equal, wait_for

ROUTES = 1000
DISK = '''
import ctypes, os, struct, sys, time
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"disk", b"disk", b"fuse", 0, options) == 0
text = b'{"roas": [{"prefix": "192.0.2.0/24", "maxLength": 24, "asn": 64501}]}'
open("mounted", "w").close()
while True:
    request = os.read(device, 1 << 20)
    _, kind, unique = struct.unpack_from("IIQ", request)
    time.sleep(0.02)
    body = {26: struct.pack("IIIIHHI40x", 7, 31, 0, 0, 16, 12, 65536),  # INIT
            3: struct.pack("16x6Q12xII20x", 1, len(text), 1, 1, 1, 1, 0o100644, 1),  # GETATTR
            14: struct.pack("QI4x", 1, 0x21),  # OPEN
            15: text[int.from_bytes(request[48:56], "little"):]}.get(kind)  # READ
    os.write(device, struct.pack("IiQ", 16 + len(body or b""), -38 * (body is None), unique)
             + (body or b""))
'''


def flap(speaker: Speaker, stop: threading.Event) -> None:
    step = 0
    while not stop.wait(0.01):
        step += 1
        speaker.send(tables.announcements(speaker, [step % ROUTES])
                     + tables.withdrawals([(step - 30) % ROUTES]))


def check(network: Network, has_file: bool) -> None:
    kestrel = Upgradable(network)
    file = kestrel.host.write("disk", "")
    disk = kestrel.host.start(["unshare", "--mount", sys.executable, "-c", DISK])
    wait_for((kestrel.host.folder / "mounted").exists, "the disk")
    kestrel.more_config = "[fib]\n"
    if has_file:
        kestrel.more_config += f'[rpki]\nfile = "/proc/{disk.pid}/root{file}"\n'
    peer = Speaker(network, 64501).attach(kestrel, "peer")
    provider = Speaker(network, 64502).attach(kestrel, "provider")
    customer = Speaker(network, 64503).attach(kestrel, "customer")
    start_with(kestrel, peer, provider, customer)
    provider.send(tables.announcements(provider, range(ROUTES)))
    wait_equal(lambda: len(customer.routes()), ROUTES)
    kestrel.ctl("wait", "settled")
    time.sleep(16)  # the looks pause for up to 15 s after the first reading

    stop = threading.Event()
    churn = threading.Thread(target=flap, args=(peer, stop))
    churn.start()
    time.sleep(1)
    upgrade = kestrel.attempt("upgrade")
    stop.set()
    churn.join()
    assert upgrade.returncode == 0, upgrade.stderr


def test_rpki_file_blocks_an_upgrade(network: Network) -> None:
    check(network, has_file=True)


def test_rpki_file_blocks_an_upgrade_control(network: Network) -> None:
    check(network, has_file=False)
