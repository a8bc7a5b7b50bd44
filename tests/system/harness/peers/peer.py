from abc import ABC, abstractmethod

from ..network import Network
from ..router import AsPath, Router

# For daemons that insist on their own user and system folders. A user namespace has one user
# only, so uid_wrapper plays the change of user; the folders are private copies.
AS_A_SERVICE = [
    "unshare", "--mount", "sh", "-c",
    'mount -t tmpfs run /run && mount -t tmpfs tmp /var/tmp && mkdir /run/frr /run/openbgpd && '
    'LD_PRELOAD=libuid_wrapper.so UID_WRAPPER=1 UID_WRAPPER_ROOT=1 exec "$@"', "sh"]


class Peer(Router, ABC):
    """A daemon with one session, which carries both families and filters nothing."""

    neighbor: Router
    writes_kernel = False  # for BIRD. FRR always does, and the others never

    def __init__(self, network: Network, asn: int, transport: int = 4, options: str = "") -> None:
        """`transport` is the session's IP version; `options` are in the daemon's own language."""
        super().__init__(network, asn)
        self.transport = transport
        self.options = options
        self.address = self.host.address(transport)

    @property
    def neighbor_address(self) -> str:
        return self.neighbor.host.address(self.transport)

    def start(self, neighbor: Router) -> None:
        self.neighbor = neighbor
        self._launch()

    @abstractmethod
    def _launch(self) -> None:
        """Returns once the daemon takes commands."""

    @abstractmethod
    def announce(self, prefix: str) -> None:
        ...

    @abstractmethod
    def withdraw(self, prefix: str) -> None:
        ...

    @abstractmethod
    def routes(self) -> dict[str, AsPath]:
        """The routes accepted from the neighbor."""


def parse_path(text: str) -> AsPath:
    return tuple(int(asn) for asn in text.split())
