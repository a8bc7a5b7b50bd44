"""Debian's other BGP daemons, each behind the interface of `Peer`."""

from .bird import Bird
from .exabgp import ExaBgp
from .frr import Frr
from .gobgp import GoBgp
from .openbgpd import OpenBgpd
from .peer import Peer

__all__ = ["Bird", "ExaBgp", "Frr", "GoBgp", "OpenBgpd", "Peer"]
