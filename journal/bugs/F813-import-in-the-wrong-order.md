# F813: import let an earlier row win, stopped half done, or tagged another file

**How it showed.** An independent test of searches found it. `./a` and `a` were two rows, an immutable file passed the check, and a `Node` took `../a` for `a`.

**Cause.** Rows were joined by their paths as written, and the check was `access`.

**Fix.** Paths are spelled one way as they are read, for the command and for Python, and one that climbs out is refused. The check tries a real change of an attribute that is absent. Two rows that reach one file by different links still have no order.

**Tests.** `import-lets-the-earlier-row-win`, `import-half-done-by-an-immutable-file`, `nodes-import-takes-a-path-from-outside`.

**Cost.** None.
