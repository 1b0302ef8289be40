# F121: a failed read loses a notice

This is open, and no fix has been tried.

**How it showed.** An independent record under faults found it. Eight seconds after read errors had ended, a kernel still had an old path, size and owner.

**Cause, from reading.** A notice is answered though its look failed, and nothing looks again (`node/locks/notices.rs`).

**What is left to try.** Keep such files in a list, and look again until it works.

**Tests.** `failed-read-loses-a-notice`.
