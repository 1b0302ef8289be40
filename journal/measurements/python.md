# Python

On an earlier build, in five rounds of `bench/python-ingest.py` on an 8-core virtual machine that ran nothing else, with the store in memory, one process ingested 145,000 to 177,000 small tagged
files a second through a `Node`. That is nine tenths of [the Rust library's rate](../decisions/057-python-at-the-librarys-speed.md#on-an-idle-machine). It wants two cores, and takes files from the iterable a little ahead of writing them.
Through a `Mount` it made 3,000 to 3,800. A long search gave 350,000 to 450,000 paths a second through a `Node`, and 150,000 to 210,000 through a `Mount`.
