"""Every link within the manual leads to a file, and to a heading if it names one."""

from pathlib import Path

from harness.markdown import dead_links_in
from harness.paths import REPOSITORY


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
