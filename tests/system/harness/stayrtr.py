"""An RPKI cache."""

import json
import subprocess
from collections.abc import Iterable

from .network import Network

Roa = tuple[str, int, int]  # prefix, maximum length, AS


class StayRtr:
    process: subprocess.Popen[bytes]

    def __init__(self, network: Network, records: Iterable[Roa]) -> None:
        self.host = network.host()
        self.endpoint = f"{self.host.ipv4}:323"
        self.publish(records)

    def publish(self, records: Iterable[Roa], **more: object) -> None:
        roas = [{"prefix": prefix, "maxLength": longest, "asn": asn}
                for prefix, longest, asn in records]
        self.host.write("records.json", json.dumps({"roas": roas, **more}))

    def start(self, *options: str) -> None:
        self.process = self.host.start(
            ["stayrtr", "-bind", self.endpoint, "-cache", "records.json", "-checktime=false",
             "-refresh", "1", "-metrics.addr", "", *options])

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
