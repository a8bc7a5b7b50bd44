"""A table taken in through a rule, a family's limit or a source address, and then a reload."""

import time
from collections.abc import Sequence
from pathlib import Path

from forwarding.testbed import kernel_route_count
from harness import tables, wire
from harness.border import end_table
from harness.kestrel import Kestrel
from harness.network import Network
from harness.peers.bird_daemon import bird_session
from harness.speaker import Speaker
from harness.waiting import PATIENCE, wait_equal, wait_for

from .subject import Control, Figures, bird_control, kestrel_control, milliseconds_of

OTHER_HOP = "10.0.0.99"


class TaggingSpeaker(Speaker):
    def attributes(self, path: Sequence[int] | None = None) -> dict[int, bytes]:
        route_target = wire.u16(0x0002, self.asn) + wire.u32(1)
        return super().attributes(path) | {wire.EXTENDED_COMMUNITIES: route_target}


def _feed(feeder: Speaker, subject: Kestrel, size: int) -> int:
    """Says when the first UPDATE was sent."""
    updates = tables.announcements(feeder, range(size), per_set=6)
    feeder.connect(subject)
    started_ns = time.time_ns()
    feeder.send(updates)
    end_table(feeder)
    return started_ns


def _start_kestrel_with_rule(subject: Kestrel, feeder: Speaker, reader: Kestrel,
                             size: int) -> Control:
    subject.settings["include"] = str(subject.host.write("rules.toml", f"""
        [[policy.tagged]]
        if.extended_community = "rt:{feeder.asn}:1"
        set_next_hop = "{OTHER_HOP}"
        """))
    feeder.attach(subject, "provider", max_prefixes_ipv4=size, description="the feeder",
                  send_hold_time=600, **{"import": "tagged"})
    subject.add_neighbor(reader, "customer")
    return kestrel_control(subject)


def _start_bird_with_rule(bird: Path, subject: Kestrel, feeder: Speaker, reader: Kestrel,
                          size: int) -> Control:
    rules = subject.host.write("rules.conf", f"""filter tagged {{
        if (rt, {feeder.asn}, 1) ~ bgp_ext_community then {{
            bgp_next_hop = {OTHER_HOP}; gw = {OTHER_HOP}; }}
        accept; }}""")
    feeding = bird_session(subject.asn, feeder.address, feeder.asn,
                           'passive; description "the feeder";',
                           ipv4=f"import filter tagged; receive limit {size}; export none;")
    reading = bird_session(subject.asn, reader.address, reader.asn, "passive;",
                           ipv4="import none; export all;")
    return bird_control(bird, subject, f'include "{rules}";\n{feeding}{reading}')


def measure_rule(size: int, bird: Path | None) -> Figures:
    with Network() as network:
        subject = Kestrel(network, route_groups=False, hold_time=90)
        feeder, reader = TaggingSpeaker(network, 64501), Kestrel(network, 64502)
        control = (_start_bird_with_rule(bird, subject, feeder, reader, size) if bird
                   else _start_kestrel_with_rule(subject, feeder, reader, size))
        reader.add_neighbor(subject, "provider")
        reader.start()
        reader.wait_established(subject)
        started_ns = _feed(feeder, subject, size)
        wait_equal(lambda: reader.summary()["routes"], size)
        assert OTHER_HOP in subject.host.run(*control, "show", "route", tables.prefix(size - 1))
        return {"a table passes the rule and the limit":
                (reader.summary()["last_change_ns"] - started_ns) / 1e6,
                "a reload with the included file":
                milliseconds_of([*control, "configure" if bird else "reload"])}


def measure_source(size: int, bird: Path | None) -> Figures:
    with Network() as network:
        subject, feeder = Kestrel(network, hold_time=90), Speaker(network, 64501)
        host, source = subject.host, "192.0.2.1"
        host.ip(f"address add {source} dev lo")
        if bird:
            session = bird_session(subject.asn, feeder.address, feeder.asn, "passive;",
                                   ipv4="import all; export none;")
            bird_control(bird, subject, f"""
                protocol kernel {{ scan time 3600;
                    ipv4 {{ export filter {{ krt_prefsrc = {source}; accept; }}; }}; }}
                {session}""")
        else:
            feeder.attach(subject, "provider")
            subject.more_config = f'[fib]\nsource = "{source}"'
            subject.start()
        started_ns = _feed(feeder, subject, size)
        last = tables.prefix(size - 1)
        wait_for(lambda: source in host.run("ip", "route", "get", "fibmatch", last).split()
                 if kernel_route_count(host) >= size else False, "a full kernel", 5 * PATIENCE)
        return {"the kernel has the table, with a source": (time.time_ns() - started_ns) / 1e6}
