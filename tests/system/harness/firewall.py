"""Dropping a host's packets for a while."""

import contextlib
import itertools
from collections.abc import Iterator

from .network import Host

BFD = "udp dport { 3784, 4784 }"
_tables = itertools.count()


@contextlib.contextmanager
def dropping(host: Host, match: str, hook: str = "input") -> Iterator[None]:
    """`match` is in nftables' language, and empty for every packet. ARP still passes."""
    table = f"table inet dropping{next(_tables)}"
    host.run("nft", "-f", "-", stdin=f"""{table} {{
        chain packets {{ type filter hook {hook} priority 0; {match} drop; }}
        }}\n""")
    try:
        yield
    finally:
        host.run("nft", f"delete {table}")
