"""A FUSE file of the test's own, in a private mount namespace, that can delay its answers."""

import sys

from harness.kestrel import Kestrel
from harness.network import Host
from harness.waiting import wait_for

DISK = '''
import ctypes, os, struct, threading, time
text = open("disk", "rb").read()
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"disk", b"disk", b"fuse", 0, options) == 0
def answer(request):
    _, kind, unique = struct.unpack_from("IIQ", request)
    while (kind == 16 or text) and os.path.exists("frozen"):
        time.sleep(0.05)
    body = {26: struct.pack("IIIIHHI40x", 7, 31, 0, 0, 16, 12, 65536),  # INIT
            3: struct.pack("16xQQ44xII20x", 1, len(text), 0o100666, 1),  # GETATTR
            14: struct.pack("QI4x", 1, 0x21),  # OPEN
            15: text[int.from_bytes(request[48:56], "little"):],  # READ
            16: request[56:60] + bytes(4)}.get(kind)  # WRITE
    os.write(device, struct.pack("IiQ", 16 + len(body or b""), -38 * (body is None), unique)
             + (body or b""))
open("mounted", "w").close()
while True:
    threading.Thread(target=answer, args=(os.read(device, 1 << 20),)).start()
'''


def mount_freezing_file(host: Host, text: str = "") -> str:
    """Returns its path. Writes wait while the host's folder has a file named `frozen`.

    If it has a text to be read, every other request waits too.
    """
    file = host.write("disk", text)
    disk = host.start(["unshare", "--mount", sys.executable, "-c", DISK])
    wait_for((host.folder / "mounted").exists, "the disk")
    return f"/proc/{disk.pid}/root{file}"


def serve_config_from_a_freezing_disk(kestrel: Kestrel) -> None:
    config = kestrel.write_config()
    file = mount_freezing_file(kestrel.host, config.read_text())
    config.unlink()
    config.symlink_to(file)
