"""Runs four meshes at once on 8 cores each. Arguments: LAB OLD_DAEMON, then four of MESH:VARIANT."""
import json
import os
import subprocess
import sys
import time

lab, old, *jobs = sys.argv[1:]


def ticks(slot: int) -> list[int]:
    rows = [line.split()[1:9] for line in open("/proc/stat")][1 + 8 * slot:9 + 8 * slot]
    return [sum(int(row[n]) for row in rows) for n in range(8)]


runs = []
for slot, job in enumerate(jobs):
    mesh, variant = job.split(":")
    runs.append(subprocess.Popen(
        ["timeout", "-k", "5", "230", "taskset", "-c", f"{8 * slot}-{8 * slot + 7}", lab, "run", mesh,
         "--json", "--timeout", "120", *(["--kestreld", old] if variant == "old" else [])],
        env={**os.environ, "KESTREL_VARIANT": variant},
        stdout=open(f"/tmp/out{slot}", "w"), stderr=open(f"/tmp/err{slot}", "w")))
samples = []
while any(run.poll() is None for run in runs):
    samples.append([ticks(slot) for slot in range(len(jobs))])
    time.sleep(3)
for slot, job in enumerate(jobs):
    steps = [[b - a for a, b in zip(one[slot], two[slot])] for one, two in zip(samples, samples[1:])]
    print(job, "idle", "".join(str(min(9, 10 * step[3] // sum(step))) for step in steps[:24]))
    try:
        report = json.load(open(f"/tmp/out{slot}"))
    except ValueError:
        print(runs[slot].returncode, open(f"/tmp/err{slot}").read()[-300:])
        continue
    print(" ", [(f["kind"][:20], f["count"]) for f in report["findings"]], report["peak_memory_bytes"] >> 30, "G")
    for event in [e for e in report["events"] if e["half_s"] and e["routers_changed"] > 100][:4]:
        print(f" {event['event'][:4]} {event['clean_s']:.1f} h{event['half_s']:.0f} n{event['ninety_s']:.0f}",
              f"cpu{event['cpu_s']:.0f} m{event['updates'] / 1e6:.1f} p{event['prefixes_sent'] / 1e6:.0f}",
              *(f"{k[:3]}{100 * v:.0f}" for k, v in (event["core_shares"] or {}).items() if v >= .005), "|",
              *(f"{k[:3]}{v:.0f}" for k, v in (event["waits_s"] or {}).items() if v >= 1))
