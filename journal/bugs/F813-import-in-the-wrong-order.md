# F813: import let an earlier row win, stopped half done, or tagged another file

**How it showed.** An independent test of searches found it. `./a` and `a` were two rows, an immutable file passed the check, and a `Node` took `../a` for `a`.

**Cause.** Rows were joined by their paths as written, and the check was `access`.

**Fix.** Paths are spelled one way as they are read, for the command and for Python, and one that climbs out is refused. The check tries a real change of an attribute that is absent.

That left two rows in no order if they reached one file by different links, or through `..`. So the node now says which inode each row has changed, and rows are joined by inode (`left_to_do`). Joining them by path first was wrong too: of three rows, it let the second win if that alone took another link. So each tag keeps its line.

**Tests.** `import-lets-the-earlier-row-win`, `import-half-done-by-an-immutable-file`, `nodes-import-takes-a-path-from-outside`, `import-lets-an-earlier-link-win`, and every order of four kinds of path in `python/tests/test_import.py`.

**Cost.** A file that rows reach by several paths is tagged by system calls, and not in bulk. So is every file on a mount of 0.2.0.
