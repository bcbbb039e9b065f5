"""The plots of the page of results."""

from pathlib import Path

import matplotlib
from figures import AGES, CURRENT_NAME, DIFFERENCES, NEVER, OLD_NAME, RELEASE_NAME, WAYS, Figure
from matplotlib import figure as drawing
from runs import Runs

# The same data must give the same file, and its text stays text.
matplotlib.rcParams.update({"svg.hashsalt": "meetsync", "svg.fonttype": "none", "font.size": 9})
BLUE, GREEN, GREY, ORANGE = "#0b62a4", "#1a8f4c", "#999999", "#d9730d"


def against_targets(runs: Runs, figures: list[Figure], file: Path) -> None:
    rows = [(figure, figure.target) for figure in figures if figure.target and runs.pair(figure.name)[0]]
    plot = drawing.Figure(figsize=(9, 1 + 0.22 * len(rows)), layout="constrained")
    axes, marks = plot.subplots(), {}
    for row, (figure, target) in enumerate(rows):
        current, release, old = runs.versions(figure.name)
        for series, name, colour in [(old, OLD_NAME, GREY), (release, RELEASE_NAME, BLUE), (current, CURRENT_NAME, GREEN)]:
            if series and NEVER not in series.judged:
                values = [series.median, *series.judged]
                middle, *each = (target / value if figure.more_is_better else value / target for value in values)
                axes.hlines(row, min(each), max(each), color=colour)
                (marks[name],) = axes.plot(middle, row, "o", color=colour, markersize=5)
    axes.axvline(1, color=ORANGE)
    axes.set(xscale="log", xlabel="times the target: further left is better", ylim=(len(rows) - 0.5, -0.5))
    axes.xaxis.set_major_locator(matplotlib.ticker.LogLocator(subs=(1, 2, 5)))
    axes.xaxis.set_major_formatter("{x:g}")
    axes.minorticks_off()
    axes.set_yticks(range(len(rows)), [figure.words.replace("`", "") for figure, _ in rows])
    axes.grid(alpha=0.25)
    plot.legend(list(marks.values()), list(marks), loc="outside upper right", ncols=len(marks), frameon=False)
    plot.savefig(file, metadata={"Date": None, "Creator": None})


def against_negentropy(seconds: dict[tuple[str, str, int], float], file: Path) -> None:
    plot = drawing.Figure(figsize=(9, 3.2), layout="constrained")
    for age, axes in zip(AGES, plot.subplots(ncols=len(AGES), sharey=True), strict=True):
        for way, colour in zip(WAYS, [BLUE, GREY, ORANGE], strict=True):
            times = [seconds[way, age, facts] for facts in DIFFERENCES]
            axes.plot([f"{facts:,}" for facts in DIFFERENCES], times, "o-", color=colour, label=way)
        axes.set(yscale="log", xlabel=f"differing facts, {age}", ylabel="seconds")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.25)
        axes.legend(frameon=False)
    plot.savefig(file, metadata={"Date": None, "Creator": None})
