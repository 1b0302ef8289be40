# W256: in a locale that isn't UTF-8, a Python search gave another file's path

**How it showed.** An independent tester of the clients found it. Under Latin-1, a hit named `\xc3\xa5` was given as "å", which Python opens as `\xe5`.

**Cause.** A hit was decoded as UTF-8 whatever the locale. `Mount.tags` made the opposite mistake with keys.

**Fix.** A mount's hits are decoded as Python decodes any file name. A `Node`'s paths, and all tags, are UTF-8 in every locale.

**Test.** The trial `python-in-latin-1`, which fails without the fix.
