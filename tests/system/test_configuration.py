"""The documented configurations are valid, and the reference is complete."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.network import Network
from harness.paths import KESTRELD, REPOSITORY

ROUTER = '\n[router]\nasn = 64500\nid = "10.0.0.1"\n'
REFERENCE = REPOSITORY / "docs" / "configuration.md"
PAGES = {page.name: page
         for page in (REPOSITORY / "README.md", *sorted(REFERENCE.parent.glob("*.md")))}


def blocks(page: Path, language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", page.read_text(), re.MULTILINE | re.DOTALL)


def check(config: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([KESTRELD, "--config", config, "--check"], text=True, capture_output=True)


@pytest.mark.parametrize("name", [name for name, page in PAGES.items() if blocks(page, "toml")])
def test_every_example_in_the_docs_is_valid(name: str, tmp_path: Path) -> None:
    for text in blocks(REFERENCE, "text"):
        if named := re.match(r"# (\S+\.txt)\n", text):
            (tmp_path / named[1]).write_text(text)
    for example in blocks(PAGES[name], "toml"):
        for secret in re.findall(r'secret_file = "(.*)"', example):
            (tmp_path / secret).write_text("a secret\n")
        config = tmp_path / "kestrel.toml"
        config.write_text(example if "[router]" in example else example + ROUTER)
        result = check(config)
        assert result.returncode == 0, f"{result.stderr}\n{example}"


def test_every_example_file_is_valid(network: Network) -> None:
    switch = network.host()
    switch.ip("link add swp1 type veth peer name swp2")  # as the fabric's examples expect
    examples = [*REPOSITORY.glob("examples/*.toml"), *REPOSITORY.glob("examples/isp/*.toml")]
    assert examples
    for example in examples:
        with switch.entered():
            result = check(example)
        assert (result.returncode, result.stderr) == (0, "")


def warnings_of(folder: Path, router: str, *neighbors: str) -> list[str]:
    config = folder / "kestrel.toml"
    config.write_text(router + "".join(
        f'\n[[neighbor]]\naddress = "10.0.1.{number}"\nasn = {number}\nrelationship = {keys}\n'
        for number, keys in enumerate(neighbors, 1)))
    result = check(config)
    assert result.returncode == 0, result.stderr
    return result.stderr.splitlines()


UNGUARDED = ['"customer"'] * 3 + ['"peer"\nmax_prefixes_ipv4 = 10', '"provider"']
CACHE = '[rpki]\ncaches = "10.0.2.1:323"\n'


def test_each_kind_of_missing_safeguard_makes_one_warning(tmp_path: Path) -> None:
    rpki, baseline, customers, peers = warnings_of(tmp_path, ROUTER + CACHE, *UNGUARDED)
    assert "rpki: no neighbor has a rule" in rpki
    assert "neighbor 10.0.1.1 and 4 more have no internet_baseline" in baseline
    assert "customer 10.0.1.1 and 2 more have no list" in customers
    assert "peer 10.0.1.4 has no prefix limit" in peers


def test_a_guarded_router_gets_no_warning(tmp_path: Path) -> None:
    assert warnings_of(
        tmp_path, f"{ROUTER}internet_baseline = true\n{CACHE}", '"customer"\nallow_origins = [1]',
        '"peer"\nmax_prefixes = 10', '"peer"\nfamilies = "ipv4"\nmax_prefixes_ipv4 = 10',
        '"peer"\nallow_origins = [4]',
        '"provider"\nimport = [{ if.rpki = "invalid", then = "reject" }]') == []


@pytest.mark.parametrize("router", [ROUTER.replace("64500", "65001"),
                                    ROUTER + "internet_baseline = false"], ids=["as", "key"])
def test_nor_does_a_private_network(tmp_path: Path, router: str) -> None:
    assert warnings_of(tmp_path, router, *UNGUARDED) == []


def test_every_key_is_in_the_reference() -> None:
    readers = (REPOSITORY / "src" / "shell" / "config_file").glob("*.cpp")
    source = "".join(path.read_text() for path in readers)
    lists = re.findall(r"_keys =\s*std::to_array<std::string_view>\(\s*\{(.*?)\}\)", source, re.S)
    keys = set(re.findall(r'"(\w+)"', "".join(lists)))
    assert {"router", "asn", "set_med"} <= keys
    reference = REFERENCE.read_text()
    assert not [key for key in keys if not re.search(rf"`\[*{key}[`.\]]", reference)]


def test_check_names_a_typo_and_fails(tmp_path: Path) -> None:
    config = tmp_path / "kestrel.toml"
    config.write_text(ROUTER + "holdtime = 3\n")
    result = check(config)
    assert result.returncode != 0
    assert f'{config}:5: router: unknown key "holdtime"; did you mean "hold_time"?' in result.stderr
