"""Plots runs from a CSV file with the columns figure, who and seconds, as SVG on stdout.

Each run is a dot on a logarithmic axis. Name figures after the file to plot only those.
"""

import csv
import math
import sys
from html import escape

COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7")
LEFT, WIDTH, TOP, LANE = 230, 520, 36, 9


def text(x: float, y: float, words: str, anchor: str, color: str = "#222") -> str:
    return (f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">'
            f"{escape(words)}</text>")


def line(x1: float, y1: float, x2: float, y2: float) -> str:
    return f'<path d="M{x1:.0f} {y1:.0f}L{x2:.0f} {y2:.0f}" stroke="#ddd"/>'


def plot(runs: list[dict[str, str]]) -> list[str]:
    figures = list(dict.fromkeys(run["figure"] for run in runs))
    routers = sorted({run["who"] for run in runs})
    times = [float(run["seconds"]) for run in runs]
    low, high = min(times) / 1.3, max(times) * 1.3
    row = LANE * (len(routers) + 1)
    bottom = TOP + row * len(figures)

    def x_of(seconds: float) -> float:
        return LEFT + WIDTH * math.log(seconds / low) / math.log(high / low)

    shapes = [text(LEFT + 130 * index, 22, f"● {who}", "start", COLORS[index])
              for index, who in enumerate(routers)]
    for tick in (digit * 10.0 ** power for power in range(-2, 4) for digit in (1, 2, 5)):
        if low <= tick <= high:
            shapes += [line(x_of(tick), TOP, x_of(tick), bottom),
                       text(x_of(tick), bottom + 16, f"{tick:g} s", "middle")]
    for index, figure in enumerate(figures):
        y = TOP + row * (index + 1)
        shapes += [line(LEFT, y, LEFT + WIDTH, y), text(LEFT - 8, y - row / 2 + 4, figure, "end")]
    for run, seconds in zip(runs, times):
        lane = routers.index(run["who"])
        y = TOP + row * figures.index(run["figure"]) + LANE * (lane + 1)
        shapes.append(f'<circle cx="{x_of(seconds):.1f}" cy="{y}" r="4" fill="{COLORS[lane]}" '
                      'opacity="0.7"/>')
    return [f'<svg xmlns="http://www.w3.org/2000/svg" width="{LEFT + WIDTH + 20}" '
            f'height="{bottom + 26}" font-family="sans-serif" font-size="13">',
            '<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>"]


def main() -> None:
    path, *wanted = sys.argv[1:]
    with open(path) as file:
        runs = [run for run in csv.DictReader(file) if not wanted or run["figure"] in wanted]
    print(*plot(runs), sep="\n")


if __name__ == "__main__":
    main()
