"""A client that a reload knows again keeps its old lists when its file is emptied."""

import time

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.speaker import Speaker, start_with

PREFIX = "11.0.0.0/24"


def routes_after_failed_download(network: Network, change: str) -> set[str]:
    server = Kestrel(network)
    server.host.write("first.txt", "12.0.0.0/24")
    server.host.write("second.txt", PREFIX)
    first = Speaker(network, 64501).attach(server, "route-server-client", name="north-1",
                                           allow_prefixes_file="first.txt")
    second = Speaker(network, 64501).attach(server, "route-server-client", name="north-2",
                                            allow_prefixes_file="second.txt")
    other = Speaker(network, 64502).attach(server, "route-server-client")
    entry = server.neighbors[1]
    if change == "leaves a range":
        del entry["address"], entry["name"], entry["passive"]
        entry["range"] = "10.0.0.0/24"
    start_with(server, first, second, other)
    second.announce(PREFIX)
    other.wait_route(PREFIX)

    server.host.write("second.txt", "")
    if change == "leaves a range":
        del entry["range"]
        entry |= {"address": second.address, "passive": True}
    elif change == "enters a range":
        del entry["address"], entry["name"], entry["passive"]
        entry["range"] = "10.0.0.0/24"
    else:
        del server.neighbors[0]
        entry["name"] = "north-1" if change == "takes a name" else "north"
    server.write_config()
    print(server.attempt("reload"))
    time.sleep(2)
    server.assert_never_reset(second, other)
    return set(other.routes())


@pytest.mark.parametrize("change", ["takes a name", "leaves a range", "enters a range"])
def test_client_loses_its_list_to_a_namesake(network: Network, change: str) -> None:
    assert routes_after_failed_download(network, change) == {PREFIX}


def test_client_loses_its_list_to_a_namesake_control(network: Network) -> None:
    assert routes_after_failed_download(network, "gets a new name") == {PREFIX}


@pytest.mark.parametrize("key", ["allow_prefixes_file", "allow_origins_file"])
@pytest.mark.parametrize("before, after, path", [
    ("customer", "route-server-client", "list.txt"),
    ("route-server-client", "customer", "list.txt"),
    ("customer", "customer", "new.txt")])
def test_a_list_that_cannot_be_kept_refuses_the_reload(network: Network, key: str, before: str,
                                                       after: str, path: str) -> None:
    kestrel = Kestrel(network)
    kestrel.host.write("list.txt", PREFIX if key == "allow_prefixes_file" else "64501")
    entry = kestrel.add_neighbor(Speaker(network, 64501), before, **{key: "list.txt"})
    kestrel.start()
    kestrel.host.write(path, "")
    entry |= {"name": "shop", "relationship": after, key: path}
    kestrel.write_config()
    for command in ("plan", "reload"):
        assert "would go from 1 to 0 entries" in kestrel.attempt(command).stderr
    kestrel.reload("--force")


def test_an_unnamed_customer_whose_as_changes_does_not_lose_its_list(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.host.write("list.txt", PREFIX)
    entry = kestrel.add_neighbor(Speaker(network, 64501), "customer",
                                 allow_prefixes_file="list.txt")
    kestrel.start()
    kestrel.host.write("64502.txt", "")
    entry |= {"asn": 64502, "allow_prefixes_file": "64502.txt"}
    kestrel.write_config()
    assert "would go from 1 to 0 entries" in kestrel.attempt("reload").stderr
