"""Ingests a made-up survey of the North Sea, and plots what one query finds.

    python survey.py /mnt/archive survey.png            # through a mount
    python survey.py /etc/shoal/shoal.toml survey.png   # or as a node of its own
"""

import math
import random
import sys
from collections.abc import Iterator
from datetime import datetime, timedelta

import matplotlib.pyplot as plt

import shoal

QUERY = "survey=NR-* and depth_m>=200 and not qc=bad"
#: The volume may hold other surveys, whose files have other tags and contents.
OURS = "source=example"


def casts() -> Iterator[tuple[str, bytes, shoal.Tags]]:
    """Each is a probe lowered to the seabed, which falls away into a trench in the east."""
    dice = random.Random(1)
    for number in range(600):
        survey = dice.choice(["NR-25", "NR-26", "DK-26"])
        lat, lon = dice.uniform(58, 61), dice.uniform(0, 5)
        depth = round(dice.gauss(110, 12) + 230 * math.exp(-((lon - 4.4 + (lat - 58) / 4) ** 2) / 0.6))
        surface = dice.gauss(15 - (lat - 58), 0.3)
        rows = (f"{z},{7 - z / 400 + (surface - 7) / (1 + math.exp((z - 45) / 12)):.2f}" for z in range(0, depth, 5))
        time = datetime(2000 + int(survey[-2:]), 7, 1) + timedelta(hours=number)
        qc = "bad" if dice.random() < 0.1 else "good"
        tags: shoal.Tags = dict(survey=survey, time=time, lat=round(lat, 3), lon=round(lon, 3), depth_m=depth, qc=qc)
        yield f"{survey}/cast-{number:04}.csv", "\n".join(rows).encode(), {**tags, "source": "example"}


def main(volume: str, picture: str) -> None:
    figure, (chart, profiles) = plt.subplots(1, 2, figsize=(8, 3.6), layout="constrained")
    with shoal.Node(volume) if volume.endswith(".toml") else shoal.Mount(volume) as archive:
        print("ingested", archive.ingest(casts(), skip_existing=True), "casts")

        for query, colour in (OURS, "lightgrey"), (f"{OURS} and {QUERY}", "C0"):
            found = [archive.tags(path) for path in archive.search(query)]
            chart.scatter([float(t["lon"]) for t in found], [float(t["lat"]) for t in found], s=12, c=colour)
        for path in archive.search(f"{OURS} and {QUERY}"):
            depths, temperatures = zip(*(map(float, row.split(b",")) for row in archive.read(path).split()))
            profiles.plot(temperatures, depths, c="C0", alpha=0.3, linewidth=0.7)
        print("found", len(found), "with", QUERY)

    figure.suptitle(f"{QUERY}: {len(found)} casts")
    chart.set(xlabel="Longitude, °E", ylabel="Latitude, °N")
    profiles.set(xlabel="Temperature, °C", ylabel="Depth, m")
    profiles.invert_yaxis()
    figure.savefig(picture)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
