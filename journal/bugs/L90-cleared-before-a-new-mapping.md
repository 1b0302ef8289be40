# L90: appended bytes still became zeros, if the file was mapped anew each time

**How it showed.** An independent tester of the fix of [L40](L40-cleared-after-an-append.md) found it. One node appended to a file, called `stat` on it, and kept opening it, storing to a mapping and closing it. Another truncated it.
Within seconds there were zeros where appends had returned, and they were saved.

**Cause.** That fix had two gaps.

- It guarded an answer only if pages had been read since the file was opened. But the file can be opened and mapped while the answer's caller is still on its way to clear the pages. Closing that gap alone didn't mend the trial.
- An answer that *raises* the kernel's size clears the pages beyond it too. While a file is open for reading the kernel is told of a larger size beforehand, but not while it is closed.

**Fix.** A file that has had pages counts for as long as the kernel has it. While none are in use, any answer that may change the kernel's size keeps the file from growing (`fuse/mounted/clearings.rs`).

**Test.** The trial `append-beside-a-new-mapping`. It failed 3 times of 4 without the fix.

**Cost.** L40's cost now also falls on a closed file that was once mapped, run or sent, after its size has changed. On a user's mount each `stat` of it may take the exclusive lock, until the kernel forgets the file.

**What is left** is [L91](L91-cleared-before-a-first-mapping.md).
