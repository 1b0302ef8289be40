# S6: root's `shoal up` wrote through another user's link

**How it showed.** A user made the cluster's directory first, with a link called `cluster.new` in it. Root's `shoal up` overwrote the link's target.

**Cause.** Nothing asked whose the directory was. Its owner could as well have named the program that `shoal restart` runs.

**Fix.** `cluster/trust.rs` walks the path. Every command that takes `--dir` refuses a directory that isn't the caller's or that others can write, and a path through another user's link.
For root the directories above it must be root's too, and closed or sticky, since their owner could swap the directory after the check. The user who ran `sudo` is trusted.
`--pid-file` and `--log-file` had the same hole. They refuse another's link or file, and are opened one name at a time, so no link can be slipped in.

**Tests.** The trial `up-in-anothers-directory`; `roots_commands_refuse_what_another_user_controls`.
`a_volume_belongs_to_the_user_who_made_it` had root reopen a user's directory. It now expects the refusal, and then takes the directory over by `chown`.

**Cost.** Root can't work on a user's cluster, nor a user on root's by `--dir`. `--config` still serves.

An independent check found that root's `shoal up` took a directory which an ACL let another user write, since the mode then shows only a mask, for root's group. ACLs are now read, of the directory and those above it.
It also tried a link behind a missing directory and `..`, and a umask of 0: both were right.
