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
