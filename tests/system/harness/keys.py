"""TCP-AO keys for a Kestrel."""

import errno
import socket

from .kestrel import Kestrel

TCP_AO_INFO = 40


def kernel_has_tcp_ao() -> bool:
    with socket.socket() as tcp:
        try:
            tcp.getsockopt(socket.IPPROTO_TCP, TCP_AO_INFO, 48)
        except OSError as error:
            return error.errno != errno.ENOPROTOOPT
    return True


def secret_of(key_id: int) -> str:
    return f"hunter{key_id}"


def chain(kestrel: Kestrel, *ids: int, preferred: int | None = None,
          algorithm: str = "hmac-sha256", name: str = "ring") -> str:
    """Writes the secrets' files, and returns the tables."""
    tables = ""
    for key_id in ids:
        kestrel.host.write(f"{name}{key_id}.key", secret_of(key_id) + "\n")
        tables += (f'[[key.{name}]]\nid = {key_id}\nalgorithm = "{algorithm}"\n'
                   f'secret_file = "{name}{key_id}.key"\n'
                   f'preferred = {str(key_id == preferred).lower()}\n')
    return tables


def roll(kestrel: Kestrel, *ids: int, preferred: int | None = None,
         algorithm: str = "hmac-sha256") -> None:
    kestrel.more_config = chain(kestrel, *ids, preferred=preferred, algorithm=algorithm)
    kestrel.reload()
    kestrel.wait_settled()
