"""Clients of the control socket that kestrelctl is too well-behaved to stand in for."""

import json
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .kestrel import Kestrel, Record
from .paths import KESTRELCTL
from .waiting import PATIENCE


class RawClient:
    """It reads only when told to."""

    def __init__(self, kestrel: Kestrel, request: bytes = b"") -> None:
        self.socket = kestrel.host.cleanup.enter_context(socket.socket(socket.AF_UNIX))
        self.socket.settimeout(PATIENCE)
        self.socket.connect(str(kestrel.socket))
        self.ending: tuple[bytes, str] | None = None  # the last frame's kind and message
        self._input = kestrel.host.cleanup.enter_context(self.socket.makefile("rb"))
        try:
            self.socket.sendall(request)
        except ConnectionError:
            pass  # refused part way; the answer says why

    @staticmethod
    def asking(kestrel: Kestrel, *words: str) -> "RawClient":
        return RawClient(kestrel, json.dumps({"words": words, "json": True}).encode() + b"\n")

    def output(self) -> Iterator[bytes]:
        while self.ending is None and len(header := self._input.read(5)) == 5:
            payload = self._input.read(int.from_bytes(header[1:], "little"))
            if header[:1] == b"D":
                yield payload
            else:
                self.ending = header[:1], payload.decode()

    def records(self) -> Iterator[Record]:
        return (json.loads(line) for payload in self.output() for line in payload.splitlines())

    def refusal(self) -> str:
        assert not b"".join(self.output()) and self.ending and self.ending[0] == b"E"
        return self.ending[1]

    def close(self) -> None:
        self._input.close()
        self.socket.close()


class HeldFile:
    """A command with `--file`, whose last line is not sent until `finish`."""

    def __init__(self, kestrel: Kestrel, lines: list[str], *words: str) -> None:
        text = "".join(f"{line}\n" for line in lines)
        request = json.dumps({"words": [*words, "--file", "-"], "input": len(text) + 1})
        self._client = RawClient(kestrel, f"{request}\n{text}".encode())
        kestrel.summary()  # so that the daemon has taken it

    def finish(self) -> tuple[bytes, str] | None:
        self._client.socket.sendall(b"\n")
        list(self._client.output())
        self._client.close()
        return self._client.ending


def start_kestrelctl(kestrel: Kestrel, *words: str) -> subprocess.Popen[bytes]:
    process = kestrel.host.cleanup.enter_context(subprocess.Popen(
        [KESTRELCTL, "--socket", kestrel.socket, *words], stdout=subprocess.PIPE,
        stderr=subprocess.PIPE))
    kestrel.host.cleanup.callback(process.kill)
    return process


def dump_mrt(kestrel: Kestrel, *options: str) -> Path:
    path = kestrel.host.folder / "table.mrt"
    with path.open("wb") as file:
        subprocess.run([KESTRELCTL, "--socket", kestrel.socket, "dump", "mrt", *options],
                       stdout=file, check=True)
    return path


def failure(kestrel: Kestrel, *words: str) -> str:
    result = kestrel.attempt(*words)
    assert result.returncode != 0, result.stdout
    return result.stderr
