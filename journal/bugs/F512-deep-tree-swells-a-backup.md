# F512: a deep tree made a backup take gigabytes

**How it showed.** An independent test under stress found it, with 3,000 nested directories.

**Cause.** The list of changes has whole paths, which grow as the square of the depth.

**Fix.** A list whose paths pass 32 MiB and 1 KiB a change is dropped, and everything is compared.

**Tests.** `deep-tree-swells-a-backup`.

**Cost.** A user who changes such a tree makes that night's run read the whole volume. A list that gave each change by its parent would avoid that.
