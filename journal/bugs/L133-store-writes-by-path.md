# L133: a running store wrote its state into the backup that had taken its path

**How it showed.** An independent tester of the operator's tools found it. A directory was moved aside, a backup put in its place, and the cluster stopped. Neither opened again.

**Cause.** The store locked its directory by descriptor, but made `state` and new chunks by path.

**Fix.** It reaches every file through that descriptor (`store/medium/files.rs`).

**Test.** The trial `backup-in-a-running-stores-place`.

**Cost.** None.
