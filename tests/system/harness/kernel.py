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


def _route_to(host: Host, address: str) -> dict[str, Any]:
    result = host.attempt("ip", "-json", "route", "get", address)
    return dict(json.loads(result.stdout)[0]) if result.returncode == 0 else {}


def gateway_to(host: Host, address: str) -> str | None:
    route = _route_to(host, address)
    gateway: str | None = route.get("gateway") or route.get("via", {}).get("host")
    return gateway


def interface_to(host: Host, address: str) -> str | None:
    return _route_to(host, address).get("dev")
