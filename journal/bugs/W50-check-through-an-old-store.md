# W50: `shoal check` through a running store called an old disk clean

**How it showed.** An independent tester of the operator's tools found it. A volume's only disk was rolled back, and its store started. The checker said that it was clean, though it lacked a synced file and no server would lead it.

**Cause.** Only `check --dir` read the notes.

**Fix.** The checker now judges the first disk as a server on its machine would: by the notes in `--state-dir`, and by the store's word. It writes no note.

**Test.** The trial `check-through-an-old-store`.

**Cost.** A backup that is checked on its original's machines, while the original is stopped, is called an old copy.
