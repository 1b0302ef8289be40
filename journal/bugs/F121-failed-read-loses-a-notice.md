# F121: a failed read lost a notice

**How it showed.** An independent record under faults found it. Eight seconds after read errors had ended, a kernel still had an old path, size and owner.

**Cause.** A notice was answered though its look had failed, and nothing looked again.

**Fix.** A look is made again for as long as any read of items fails beside it (`node/locks/notices.rs`). The node counts those itself, since a look is many requests, whose errors the kernel doesn't all pass on. The looks after a new connection are covered too.

The notice's answer waits for that, for an eighth of a lease at most. A fault that lasts longer leaves the kernel behind until it ends, and for a sixteenth of its length more.
The node can't tell its kernel what it can't read. So the only other choice is a `rename` that has been made, and hangs for as long as some other machine can't read.

**Tests.** `failed-read-loses-a-notice`, and the same `-of-a-chown` and `-of-a-rename`. As one trial that let calls fail, they checked only the truncation. `notice-while-reads-still-fail` is expected to fail.

**Cost.** While a node's reads fail, each such change that it must hear of takes half a second. With a whole lease, 30 renames took over 90 s.
