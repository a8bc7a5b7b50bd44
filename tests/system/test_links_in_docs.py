"""Every link within the manual leads to a file, and to a heading if it names one."""

import re
from pathlib import Path
from urllib.parse import unquote, urlsplit

from harness.paths import REPOSITORY


def prose_of(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text(encoding="utf-8"))


def anchors_in(page: Path) -> set[str]:
    """As GitHub makes them."""
    anchors: set[str] = set()
    for heading in re.findall(r"(?m)^#+ +(.*?) *$", prose_of(page)):
        text = re.sub(r"\]\([^)]*\)", "", heading)
        anchor = stem = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
        repeats = 0
        while anchor in anchors:
            repeats += 1
            anchor = f"{stem}-{repeats}"
        anchors.add(anchor)
    return anchors


def dead_links_in(page: Path) -> list[str]:
    text = re.sub(r"`[^`\n]*`", "", prose_of(page))
    dead = []
    for link in re.findall(r'(?m)(?:\]\(|^\[[^\]]+\]: +|\b(?:src|href)=")([^)\s"]+)', text):
        url = urlsplit(link)
        target = page.parent / unquote(url.path) if url.path else page
        if not url.scheme and not (
                target.exists() and (not url.fragment or url.fragment in anchors_in(target))):
            dead.append(link)
    return dead


def test_no_link_is_dead() -> None:
    pages = [*REPOSITORY.glob("*.md"),
             *(page for folder in ("bench", "docs", "examples", "journal", "src", "tests")
               for page in (REPOSITORY / folder).rglob("*.md"))]
    assert REPOSITORY / "README.md" in pages
    assert [f"{page.relative_to(REPOSITORY)}: {link}"
            for page in pages for link in dead_links_in(page)] == []


def test_dead_links_are_found(tmp_path: Path) -> None:
    (tmp_path / "other.md").write_text("# The `a_b` key, 0.1\n## Two\n## Two\n```\n# code\n```\n")
    page = tmp_path / "page.md"
    page.write_text("# Top\n[a](#top) [b](other.md#the-a_b-key-01) [c](other.md#two-1) `[d](no)`\n"
                    "[e](https://example.net/no) [`f`](gone.md) [g](#bottom) ![h](other.md#code)\n")
    assert dead_links_in(page) == ["gone.md", "#bottom", "other.md#code"]
