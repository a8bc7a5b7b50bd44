"""Following the links of Markdown pages."""

import re
from pathlib import Path
from urllib.parse import unquote, urlsplit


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
