"""Draws lines as SVG, for backlog.py and archive.py."""

COLOURS = ["#1f77b4", "#d62728", "#2ca02c", "#ff7f0e"]


def chart(path, panels, label="{} s".format):
    """Panels one above another, each a title and its lines by name, with a value for each second."""
    svg = [f'<svg xmlns="http://www.w3.org/2000/svg" width="720" height="{150 * len(panels) + 20}" '
           'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>']
    secs = max(len(values) for _, lines in panels for values in lines.values())
    for row, (title, lines) in enumerate(panels):
        peak = max(value or 0 for values in lines.values() for value in values)
        top = next(step * 10**power for power in range(12) for step in (1, 2, 3, 4, 6, 8) if step * 10**power >= peak)
        x, y = lambda at: round(60 + 640 * at / secs), lambda value: round(150 * row + 135 - 110 * value / top)
        svg.append(f'<text x="60" y="{y(top) - 8}" font-weight="bold">{title}</text>')
        for value in 0, top / 2, top:
            svg.append(f'<path d="M60 {y(value)}H700" stroke="#ddd"/>')
            svg.append(f'<text x="55" y="{y(value) + 4}" text-anchor="end">{value:,g}</text>')
        for nth, (name, values) in enumerate(lines.items()):
            points = " ".join(f"{x(at + 1)},{y(value)}" for at, value in enumerate(values) if value is not None)
            svg.append(f'<polyline points="{points}" fill="none" stroke="{COLOURS[nth]}" stroke-width="1.5"/>')
            svg.append(f'<text x="{700 - 90 * (len(lines) - nth)}" y="{y(top) - 8}" fill="{COLOURS[nth]}">{name}</text>')
    for at in range(0, secs + 1, 10 if secs < 150 else 30):
        svg.append(f'<text x="{x(at)}" y="{y(0) + 18}" text-anchor="middle">{label(at)}</text>')
    path.write_text("\n".join(svg) + "\n</svg>\n")
