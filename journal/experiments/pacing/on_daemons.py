"""Runs one pacing variant on real daemons, and prints one line of figures.

usage: on_daemons.py BIN VARIANT SHAPE lan|wan|busy ROUTERS PREFIXES carrier|large
BIN holds kestrel-lab and a kestreld built with variants.patch.
"""
import json
import os
import random
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

binaries, variant, shape, condition, routers, prefixes, victim = sys.argv[1:]
lab = f"{binaries}/kestrel-lab"
with tempfile.TemporaryDirectory() as scratch:
    folder, work = Path(scratch, "mesh"), Path(scratch, "work")
    subprocess.run([lab, "generate", folder, "--routers", routers, "--prefixes", prefixes,
                    "--shape", shape, "--cut", f"prefix,{victim}", "--reset", "--rounds", "3"],
                   check=True, capture_output=True)
    # Three withdrawals, and then the victim goes for good.
    events = [line.split(" ", 1)[1] for line in (folder / "events").read_text().splitlines()]
    kept = [event for event in events if event.startswith("withdraw")]
    kept.append(next(event for event in events if event.startswith("reset")))
    (folder / "events").write_text("".join(
        f"{2 * at + 4} {event}\n{2 * at + 4} check\n" for at, event in enumerate(kept)))

    command = [lab, "run", folder, "--json", "--work-dir", work, "--hold", "30",
               "--kestreld", f"{binaries}/kestreld"]
    if condition == "wan":
        command += ["--link-delay", "20"]
    variants = variant + (",gaps,relayed" if condition == "wan" else ",gaps")
    if condition == "busy":
        os.sched_setaffinity(0, random.sample(sorted(os.sched_getaffinity(0)), 1))
    report = json.loads(subprocess.run(command, capture_output=True, check=False,
                                       env={**os.environ, "KESTREL_PACING": variants}).stdout)

    *withdrawals, cut = report["events"][1:]
    logs = [path.read_text().splitlines() for path in work.glob("*.log")]
    start = min(datetime.fromisoformat(log[0].split()[0]).timestamp() for log in logs)
    gaps = [line.split() for log in logs for line in log if line.startswith("gap")]
    lost = sum(float(size) for _, end, size in gaps if float(end) > start + cut["at_s"] - 1)
    ratios = " ".join(f"{it['updates'] / it['updates_floor']:.2f}" for it in withdrawals)
    print(f"{shape} {condition} {variant}: over the floor {ratios}; {victim}: clean "
          f"{cut['clean_s']:.2f} s, {cut['updates']} updates, {cut['cpu_s']:.1f} CPU s, "
          f"{lost / int(prefixes):.2f} router-tables x s absent; passed {report['passed']}, "
          f"load {os.getloadavg()[0]:.0f}")
