"""Programs that one node runs while another would write to them."""

import shutil

from cluster import *

A, B = M[:2]


def a_file_is_never_both_running_and_open_for_writing():
    shutil.copy("/bin/cat", f"{A}/cat")
    with subprocess.Popen(f"{A}/cat", stdin=subprocess.PIPE):
        for flags in os.O_WRONLY, os.O_RDWR | os.O_CREAT, os.O_RDONLY | os.O_TRUNC:
            with fails("ETXTBSY"):
                os.open(f"{B}/cat", flags)
        with fails("ETXTBSY"):
            os.truncate(f"{B}/cat", 0)
        same(read(f"{B}/cat"), read("/bin/cat"))
    with open(f"{B}/cat", "ab"), fails("ETXTBSY"):
        subprocess.run(f"{A}/cat", input=b"")


def a_close_or_an_exit_frees_it_at_once():
    for _ in range(100):
        shutil.copy("/bin/true", f"{B}/true")
        subprocess.run(f"{A}/true", check=True)


def a_program_stays_busy_whatever_becomes_of_its_mode():
    for take_away in lambda path: os.chmod(path, 0o644), lambda path: setfacl("--set", "u::rw,g::r,o::r", path):
        shutil.copy("/bin/cat", f"{A}/cat")
        with subprocess.Popen(f"{A}/cat", stdin=subprocess.PIPE):
            take_away(f"{B}/cat"), os.chmod(f"{B}/cat", 0o600)
            same(os.stat(f"{B}/cat").st_mode, 0o100600)
            with fails("ETXTBSY"):
                os.open(f"{B}/cat", os.O_WRONLY)
            with fails("ETXTBSY"):
                os.truncate(f"{B}/cat", 0)
        os.truncate(f"{B}/cat", 0)
