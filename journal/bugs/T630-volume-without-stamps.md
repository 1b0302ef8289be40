# T630: the volume with every kind of state lacked stamps

`releases::a_volume_with_every_kind_of_state…` failed once in two full runs: the volume that it had made had no `Stamp`.
Three mounts fill one directory at once. Since [a busy directory's only writer takes it back](../decisions/adding-up-stamps.md), a mount that finishes four files after the others folds the stamps into the inode.

The set-up now ends with the mounts taking turns. No assertion changed. With one mount forced to finish alone, the old set-up failed three times of three, and the new one passed nine of nine.
