"""What a host's kernel holds, and where it would send a packet."""

import json
from typing import Any

from .network import Host


def _listing(host: Host, *words: str) -> list[dict[str, Any]]:
    return list(json.loads(host.run("ip", "-json", "-N", *words)))


def kernel_routes(host: Host, protocol: int = 186) -> list[dict[str, Any]]:
    """Of every table and both families."""
    return [route for route in _listing(host, "route", "show", "table", "all")
            if route.get("protocol") == str(protocol)]


def kernel_prefixes(host: Host, protocol: int = 186) -> set[str]:
    return {route["dst"] for route in kernel_routes(host, protocol)}


def kernel_nexthops(host: Host, protocol: int = 186) -> list[dict[str, Any]]:
    return _listing(host, "nexthop", "show", "protocol", str(protocol))


def gateway_to(host: Host, address: str) -> str | None:
    result = host.attempt("ip", "-json", "route", "get", address)
    if result.returncode != 0:
        return None
    route = json.loads(result.stdout)[0]
    return str(route.get("gateway") or route["via"]["host"])
