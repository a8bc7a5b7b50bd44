"""Bug 560: a step of the host's clock made the lab report resets and missed deadlines."""

import subprocess
from pathlib import Path

import pytest

from lab_runs import daemon_after, run, scenario_of

# Only the test's own programs see the step.
STEPPING_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access(SIGN, F_OK) == 0) time->tv_sec += STEP;
  return result;
}
"""


@pytest.mark.parametrize("step, real_hold_time, findings",
                         [(100, 3, []), (-100, 15, ["late withdrawal"])])
def test_a_step_changes_no_verdict(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, step: int,
                                   real_hold_time: int, findings: list[str]) -> None:
    library, sign = tmp_path / "clock.so", tmp_path / "stepped"
    subprocess.run(["c++", "-shared", "-fPIC", f'-DSIGN="{sign}"', f"-DSTEP={step}", "-o",
                    str(library), "-xc++", "-"], input=STEPPING_CLOCK, text=True, check=True)
    scenario = scenario_of(
        tmp_path, routers="origin 1\nnear 2\n", prefixes="10.0.0.0/24 1\n",
        sessions="near origin provider-of\n",
        events="0 pause origin\n0 check\n1 resume origin\n1 check\n")
    daemon = daemon_after(tmp_path, f"""sed -i 's/hold_time = .*/hold_time = {real_hold_time}/' $2
        case $2 in */origin.conf) (
            while grep -q '^State:.[^T]' /proc/$$/status; do sleep 0.1; done
            sleep 1; touch {sign}) &
        esac""")
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    report = run(scenario, "--hold", 3, "--kestreld", daemon, passes=not findings)
    assert sign.exists()
    assert [finding["kind"] for finding in report["findings"]] == findings
