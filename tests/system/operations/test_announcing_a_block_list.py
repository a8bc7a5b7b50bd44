"""Block lists have bare addresses, and comments that begin with a semicolon."""

from harness.control import failure
from harness.kestrel import Kestrel
from harness.network import Network
from harness.waiting import wait_equal

LIST = ("\ufeff; Last-Modified: today; #1\r\n;\r\n20.0.16.0/20 ; SBL1\r\n21.0.0.0/8;SBL2\r\n"
        "192.0.2.7\t# seen 3 times\r\n2001:db8::7 65535:666 ; 65535:1\r\n198.51.100.1;\r\n  ; EOF")


def test_a_block_list_is_announced_and_withdrawn(network: Network) -> None:
    kestrel = Kestrel(network)
    kestrel.start()
    file = str(kestrel.host.write("list.txt", LIST))
    kestrel.ctl("announce", "--file", file)
    wait_equal(lambda: set(kestrel.routes()), {"20.0.16.0/20", "21.0.0.0/8", "192.0.2.7/32",
                                               "2001:db8::7/128", "198.51.100.1/32"})
    assert len(kestrel.query("show", "route", "2001:db8::7/128")[0]["communities"]) == 1
    kestrel.ctl("withdraw", "--file", file)
    wait_equal(kestrel.routes, {})
    for line, problem in (("192.0.2.256 ; x", "neither an address nor a prefix"),
                          ("192.0.2.1-192.0.2.9", "neither an address nor a prefix"),
                          ("192.0.2.1/24", "bits are set past the length")):
        kestrel.host.write("list.txt", f"; head\n{line}\n")
        error = failure(kestrel, "announce", "--file", file)
        assert "list.txt:2: " in error and problem in error
