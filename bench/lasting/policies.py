"""What members may do to routes on their external sessions."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Policy:
    direction: str
    one_member_in: int
    rule: str


_BY_LIST = 'if.prefix_list = "unwanted"\nthen = "reject"'
_BY_LENGTH = 'if.prefix_list = "too-long"\nthen = "reject"'
_BY_COMMUNITY = 'if.community = "1001:7"\nthen = "reject"'

POLICIES = {
    "import-list": Policy("in", 4, _BY_LIST),
    "import-length": Policy("in", 1, _BY_LENGTH),
    "import-community": Policy("in", 4, _BY_COMMUNITY),
    "import-tag": Policy("in", 1, 'add_communities = "7:7"'),
    "export-list": Policy("out", 10, _BY_LIST),
    "export-length": Policy("out", 4, _BY_LENGTH),
    "export-community": Policy("out", 10, _BY_COMMUNITY),
    "export-tag": Policy("out", 4, 'add_communities = "8:8"'),
    "export-prepend": Policy("out", 4, 'if.community = ["1001:1", "1001:2"]\nprepend = 2'),
}

PREFIX_LISTS = f"""
[prefix_list.too-long]
prefixes = ["0.0.0.0/0 ge 25", "::/0 ge 49"]
[prefix_list.unwanted]
prefixes = {[f"{11 + number % 100}.{number // 4}.0.0/16 le 32" for number in range(1000)]}
"""


def rules_of(rank: int, names: list[str], direction: str) -> str:
    """For the member of this rank. Each policy falls on other members."""
    return "".join(f"[[policy.{direction}]]\n{policy.rule}\n"
                   for offset, (name, policy) in enumerate(POLICIES.items())
                   if name in names and policy.direction == direction
                   and (rank + offset) % policy.one_member_in == 0)
