"""Control groups of which only the files are real: no limit is enforced."""

from .network import Command

TOP = "/sys/fs/cgroup"


def _after(*steps: str) -> Command:
    script = " && ".join([f"mount -t tmpfs groups {TOP}", *steps, 'exec "$@"'])
    return ["unshare", "--mount", "sh", "-c", script, "sh"]


def in_a_control_group(most: int | str, file: str = "memory.max") -> Command:
    return _after(f"echo {most} > {TOP}/{file}")


def in_a_version_1_group(controller: str, **limits: int) -> Command:
    """The limits are on the group above ours."""
    return _after(
        f"mkdir -p {TOP}/{controller}/a/b",
        *(f"echo {most} > {TOP}/{controller}/a/{controller}.{name}"
          for name, most in limits.items()),
        f"printf '5:cpu,cpuacct:/a/b\\n4:memory:/a/b\\n0::/\\n' > {TOP}/ours",
        f"mount --bind {TOP}/ours /proc/$$/cgroup")


WITHOUT_A_QUOTA = in_a_control_group("max 100000", "cpu.max")  # whatever the host's is
