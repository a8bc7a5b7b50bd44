"""A FUSE file of the test's own, in a private mount namespace, that can delay its writes."""

import sys

from harness.network import Host
from harness.waiting import wait_for

DISK = '''
import ctypes, os, struct, threading, time
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"disk", b"disk", b"fuse", 0, options) == 0
def answer(request):
    _, kind, unique = struct.unpack_from("IIQ", request)
    while kind == 16 and os.path.exists("frozen"):
        time.sleep(0.05)
    body = {26: struct.pack("IIIIHHI40x", 7, 31, 0, 0, 16, 12, 65536),  # INIT
            3: struct.pack("16xQ52xII20x", 1, 0o100666, 1),  # GETATTR
            14: struct.pack("QI4x", 1, 0x21),  # OPEN
            16: request[56:60] + bytes(4)}.get(kind)  # WRITE
    os.write(device, struct.pack("IiQ", 16 + len(body or b""), 0 if body else -38, unique)
             + (body or b""))
open("mounted", "w").close()
while True:
    threading.Thread(target=answer, args=(os.read(device, 1 << 20),)).start()
'''


def mount_freezing_file(host: Host) -> str:
    """Returns its path. Writes wait while the host's folder has a file named `frozen`."""
    file = host.write("disk", "")
    disk = host.start(["unshare", "--mount", sys.executable, "-c", DISK])
    wait_for((host.folder / "mounted").exists, "the disk")
    return f"/proc/{disk.pid}/root{file}"
