"""The type hints, and the example."""

import subprocess
import sys
from pathlib import Path

import matplotlib.image
from conftest import CONFIG, MOUNT, OTHER

import shoal

EXAMPLE = Path(__file__).parent.parent / "examples/survey.py"


def python(*arguments):
    ran = subprocess.run([sys.executable, *arguments], stdout=subprocess.PIPE, text=True)
    assert ran.returncode == 0, ran.stdout
    return ran.stdout


def test_the_hints_fit_the_compiled_module_the_package_and_the_example():
    python("-m", "mypy.stubtest", "shoal._native")
    python("-m", "mypy", "--strict", "-p", "shoal")
    python("-m", "mypy", "--strict", EXAMPLE)


def test_the_example_plots_what_a_walk_finds():
    with shoal.Mount(OTHER) as volume:
        volume.write("cast-0042.nc", b"as in the README", {"survey": "NR-26", "depth_m": 212})
    said = [python(EXAMPLE, volume, f"{n}.png") for n, volume in enumerate([CONFIG, MOUNT])]
    tags = map(shoal.Mount(OTHER).tags, OTHER.absolute().glob("NR-*/*"))
    deep = sum(int(it["depth_m"]) >= 200 and it["qc"] != "bad" for it in tags)
    assert deep > 0 and all(f"found {deep} with" in it for it in said)
    assert [it.split()[1] for it in said] == ["600", "0"]
    for picture in "0.png", "1.png":
        red, _, blue, _ = matplotlib.image.imread(picture).T
        assert (blue > red + 0.2).sum() > 10 * deep


def test_every_function_of_the_c_api_that_we_call_is_wrapped():
    """Add any that this names to python/src/c_api.in."""
    symbols = subprocess.check_output(["nm", "--dynamic", shoal._native.__file__], text=True).split()
    names = {it for it in symbols if it.startswith(("Py", "_Py"))}
    functions = {it for it in names if not it.startswith(("PyExc_", "PyInit_")) and not it.endswith(("_Type", "Struct"))}
    assert "PyOS_FSPath" in functions
    assert {it for it in functions if f"__wrap_{it}" not in symbols} == set()
