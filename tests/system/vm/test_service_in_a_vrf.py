"""The packaged unit with the manual's drop-in, under a systemd of the test's own."""

import re

from harness.kernel import kernel_routes
from harness.keys import chain
from harness.network import Network
from harness.paths import BUILD, REPOSITORY
from harness.vrf_site import Site, veth
from harness.waiting import wait_equal, wait_for

NET_BIND_SERVICE_ADMIN_AND_RAW = "0000000000003400"
# It has an /etc of its own, and no unit but ours.
BOOT = """
mount --bind "$2/bin" /usr/local/bin
cp "$3/packaging/systemd/kestrel.service" "$1"
mount -t tmpfs none /tmp
cp -a "$1" /tmp/kestrel
cp /etc/{passwd,group,ld.so.cache,os-release} /tmp
for folder in /etc /run; do mount -t tmpfs -o mode=755 none $folder; done
mv /tmp/* /etc
chmod -R a+rX /etc/kestrel
echo kestrel:x:987:987::/:/bin/false >>/etc/passwd
echo kestrel:x:987: >>/etc/group
umount /sys/fs/cgroup
mount -t cgroup2 none /sys/fs/cgroup
mkdir -p /etc/units/kestrel.service.d
cp /etc/kestrel/kestrel.service /etc/units
cp /etc/kestrel/*.conf /etc/units/kestrel.service.d
for target in sysinit basic; do echo [Unit] >/etc/units/$target.target; done
SYSTEMD_UNIT_PATH=/etc/units container=test exec /lib/systemd/systemd --unit=kestrel.service
"""
IN_A_NEW_GROUP = 'mkdir /sys/fs/cgroup/$$ && echo $$ >/sys/fs/cgroup/$$/cgroup.procs && exec "$@"'


def test_the_service_runs_in_a_vrf_with_its_usual_rights(network: Network) -> None:
    site = Site(network, veth, in_vrf=True)
    router, host = site.router, site.router.host
    manual = (REPOSITORY / "docs" / "forwarding.md").read_text()
    host.write("vrf.conf", re.findall(r"```ini\n(.*?)```", manual, re.DOTALL)[0])
    # LeakSanitizer needs ptrace, which the unit forbids.
    host.write("test.conf", "[Service]\nStandardOutput=append:/run/log\n"
               "Environment=ASAN_OPTIONS=detect_leaks=0\n")
    del router.settings["control"]
    for kestrel, entry in ((router, site.ours), (site.first, site.theirs)):
        entry["keys"] = "ring"
        kestrel.more_config += chain(kestrel, 1)
    router.write_config()
    site.first.start()
    outer = host.start(["sh", "-c", IN_A_NEW_GROUP, "sh", "unshare", "--pid", "--cgroup",
                        "--mount-proc", "--kill-child", "bash", "-ec", BOOT, "boot", host.folder,
                        BUILD, REPOSITORY])

    def inside(command: str) -> str:
        init = host.run("cat", f"/proc/{outer.pid}/task/{outer.pid}/children").strip()
        return host.run("nsenter", "--all", "--target", init, "sh", "-c", command)

    def daemon() -> str:
        return inside("systemctl show --value --property MainPID kestrel").strip()

    try:
        site.wait_for_answers_of("first")
        inside("systemctl reload kestrel && /usr/local/bin/kestrelctl upgrade")
        first = daemon()
        status = inside(f"cat /proc/{first}/status")
        assert re.findall(r"Cap(?:Inh|Prm|Eff|Amb):\t(\w+)", status) \
            == [NET_BIND_SERVICE_ADMIN_AND_RAW] * 4
        assert "Uid:\t987\t" in status
        inside(f"kill -KILL {first}")
        wait_for(lambda: daemon() not in (first, "0"), "a new daemon")
        wait_equal(lambda: site.first.query("show", "neighbors")[0]["established_count"], 2)
        site.wait_for_answers_of("first")
        inside("systemctl stop kestrel")
        assert not kernel_routes(host)
    finally:
        print(inside("cat /run/log"))
