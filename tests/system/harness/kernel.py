"""What a host's kernel holds, and where it would send a packet."""

import ipaddress
import json
from typing import Any

from .network import Host

PROTOCOL, METRIC = 179, 35  # the defaults of [fib]


def _listing(host: Host, *words: str) -> list[dict[str, Any]]:
    return list(json.loads(host.run("ip", "-json", "-N", *words)))


def kernel_routes(host: Host, protocol: int = PROTOCOL) -> list[dict[str, Any]]:
    """Of every table and both families."""
    return [route for route in _listing(host, "route", "show", "table", "all")
            if route.get("protocol") == str(protocol)]


def kernel_prefixes(host: Host, protocol: int = PROTOCOL) -> set[str]:
    return {route["dst"] for route in kernel_routes(host, protocol)}


def kernel_nexthops(host: Host, protocol: int = PROTOCOL) -> list[dict[str, Any]]:
    return _listing(host, "nexthop", "show", "protocol", str(protocol))


def route_to(host: Host, address: str, *options: str) -> dict[str, Any]:
    """Empty if there is none."""
    question = ("ip", "-json", "route", "get", *options, address)
    result = host.attempt(*question)
    # IPv6 routes on one nexthop object share a cached entry. Once the route that made it is gone,
    # packets still take it, but `ip route get` fails until any route is written.
    if result.returncode != 0 and ":" in address:
        host.attempt("ip", "-6", "route", "replace", "unreachable", "default", "table", "4242")
        result = host.attempt(*question)
    return dict(json.loads(result.stdout)[0]) if result.returncode == 0 else {}


def _gateway_of(route: dict[str, Any]) -> str | None:
    gateway: str | None = route.get("gateway") or route.get("via", {}).get("host")
    return gateway


def gateway_to(host: Host, address: str) -> str | None:
    return _gateway_of(route_to(host, address))


def gateways_to(host: Host, prefix: str, count: int = 100) -> list[str | None]:
    """For each of the prefix's first addresses that has a route."""
    lookups = [f"route get {ipaddress.ip_network(prefix)[1 + index]}" for index in range(count)]
    answers = host.attempt("ip", "-json", "-force", "-batch", "-", stdin="\n".join(lookups))
    return [_gateway_of(json.loads(line)[0]) for line in answers.stdout.splitlines()]


def interface_to(host: Host, address: str) -> str | None:
    return route_to(host, address).get("dev")
