"""`--check --draft` judges a draft by the lists beside the file that it is to replace."""

import pytest

from harness.kestrel import Kestrel
from harness.network import Network
from harness.paths import KESTRELD


def check_before_and_after(network: Network, draft_folder: str) -> None:
    kestrel = Kestrel(network, include="members/*.toml")
    member, folder = kestrel.host.folder / "members/a.toml", kestrel.host.folder / draft_folder
    for each in (member.parent, folder):
        each.mkdir(exist_ok=True)
    member.write_text("")
    (folder / "list").write_text("192.0.2.0/24\n")
    draft = folder / "a.draft"
    draft.write_text('[[neighbor]]\naddress = "10.0.0.2"\nasn = 64501\nrelationship = "customer"\n'
                     'allow_prefixes_file = "list"\n')
    check = (KESTRELD, "--check", "--config", kestrel.write_config())
    before = kestrel.host.attempt(*check, "--draft", member, draft)
    draft.replace(member)
    assert before.returncode == kestrel.host.attempt(*check).returncode


def test_draft_is_checked_in_the_wrong_folder(network: Network) -> None:
    check_before_and_after(network, "staging")


def test_draft_is_checked_in_the_wrong_folder_control(network: Network) -> None:
    check_before_and_after(network, "members")


@pytest.mark.parametrize("draft_folder", ["staging", "members"], ids=["trigger", "control"])
def test_the_error_names_the_draft(network: Network, draft_folder: str) -> None:
    kestrel = Kestrel(network, include="members/*.toml")
    member = kestrel.host.folder / "members/a.toml"
    draft = kestrel.host.folder / draft_folder / "a.draft"
    for file in member, draft:
        file.parent.mkdir(exist_ok=True)
    member.write_text("")
    draft.write_text('[[neighbor]]\naddress = "10.0.0.2"\nasn = "x"\n')
    check = (KESTRELD, "--check", "--config", kestrel.write_config(), "--draft", member, draft)
    assert "a.draft:3" in kestrel.host.attempt(*check).stderr
