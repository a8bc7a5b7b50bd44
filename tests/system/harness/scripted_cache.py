"""An RPKI cache that a test drives step by step."""

import socket
from collections.abc import Iterable, Mapping, Sequence

from . import wire
from .network import Network
from .router import ip_version
from .stayrtr import Roa
from .waiting import PATIENCE

Aspas = Mapping[int, Sequence[int]]  # each customer's providers; none withdraws its record


class ScriptedCache:
    def __init__(self, network: Network) -> None:
        self.host = network.host()
        self.endpoint = f"{self.host.ipv4}:323"
        with self.host.entered():
            self.listener = network.enter_context(socket.create_server((self.host.ipv4, 323)))
        self.listener.settimeout(PATIENCE)
        self._serial = 1

    def next_query(self) -> int:
        """Takes the next connection, and returns the version of its query."""
        self.connection = self.host.cleanup.enter_context(self.listener.accept()[0])
        return self.connection.recv(8, socket.MSG_WAITALL)[0]

    def answer(self, version: int, records: Iterable[Roa], aspas: Aspas | None = None) -> None:
        self._send(version, 3, 1)
        for prefix, longest, asn in records:
            address, length = prefix.split("/")
            self._send(version, ip_version(prefix), 0,
                       bytes([1, int(length), longest, 0]) + wire.packed(address) + wire.u32(asn))
        for customer, providers in (aspas or {}).items():
            self._send(version, 11, 0x100 if providers else 0, wire.u32(customer, *providers))
        self._send(version, 7, 1, wire.u32(self._serial, *((3600, 600, 7200) if version else ())))

    def change(self, records: Iterable[Roa], aspas: Aspas) -> None:
        """Sends differences, in version 2."""
        self._serial += 1
        self._send(2, 0, 1, wire.u32(self._serial))
        self.connection.recv(12, socket.MSG_WAITALL)
        self.answer(2, records, aspas)

    def _send(self, version: int, kind: int, field: int, body: bytes = b"") -> None:
        self.connection.sendall(
            bytes([version, kind]) + wire.u16(field) + wire.u32(8 + len(body)) + body)
