"""Scrapes a daemon's metrics."""

import http.client

from .network import Host
from .waiting import PATIENCE


def fetch(host: Host, port: int, path: str = "/metrics") -> tuple[int, str]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)
    with host.entered():
        connection.request("GET", path)
    with connection.getresponse() as response:
        return response.status, response.read().decode()
