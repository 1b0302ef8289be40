#!/usr/bin/env python3
"""Draws the README's picture from the table of writers in journal/measurements/peers.md. Run it when that changes."""
from pathlib import Path
from statistics import median

DOCS = Path(__file__).parent.parent / "docs"

section = (DOCS.parent / "journal/measurements/peers.md").read_text().split("## The main job's writers")[1].split("\n## ")[0]
rows = [line.split(" | ") for line in section.splitlines() if line.startswith("| ")][1:]
runs = {name[2:]: [int(run.replace(",", "")) for run in rates.split(", ")] for name, rates, *_ in rows}
syncs = {name[2:]: sync.strip(" |") for name, *_, sync in rows}
x = lambda rate: round(90 + 370 * rate / max(map(max, runs.values())))

svg = [f'<svg xmlns="http://www.w3.org/2000/svg" width="680" height="{22 * len(runs) + 34}" font-family="sans-serif" font-size="12">',
       '<rect width="100%" height="100%" fill="white"/>',
       '<g font-weight="bold"><text x="90" y="18">Tagged files a second: median and range of three runs</text>',
       '<text x="670" y="18" text-anchor="end">Worst sync p99</text></g>']
for row, name in enumerate(sorted(runs, key=lambda name: -median(runs[name]))):
    y, rates, middle = 38 + 22 * row, runs[name], median(runs[name])
    svg += [f'<text x="82" y="{y + 4}" text-anchor="end">{name}</text>',
            f'<path d="M90 {y}H{x(middle)}" stroke="{"#1f77b4" if name == "Shoal" else "#bbb"}" stroke-width="16"/>',
            f'<path d="M{x(min(rates))} {y}H{x(max(rates))}" stroke="black"/>',
            f'<text x="{x(max(rates)) + 6}" y="{y + 4}">{middle:,}</text>',
            f'<text x="670" y="{y + 4}" text-anchor="end">{syncs[name]}</text>']
(DOCS / "plots/peers.svg").write_text("\n".join(svg) + "\n</svg>\n")
