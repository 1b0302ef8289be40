# Sourced after common.sh, in a mount namespace of the trial's own. `unseen_mount DIR` starts a node in a process namespace
# of its own, so that it sees none of its callers, and a program that keeps calling `stat` on DIR there. The mount is `$unseen`.
own=$top/own started=()
trap 'kill "${started[@]}"; wait; umount -l "$own"; down; rm -rf --one-file-system "$top"' EXIT
mkdir "$own" && mount --make-shared -t tmpfs none "$own" || exit 2

unseen_mount() {
    unseen=$own/${#started[@]} && mkdir "$unseen" || exit 2
    unshare --pid --kill-child --mount-proc --propagation unchanged "${sandbox[@]}" "$S" mount "$unseen" --config "$D/shoal.toml" 2> /dev/null &
    timeout 60 sh -c "until mountpoint -q $unseen; do sleep 0.1; done" || { kill -9 $!; exit 2; }
    started+=($(pgrep -P $!))
    python3 -c $'import os, sys\nwhile True: os.stat(sys.argv[1])' "$unseen/$1" &
    started+=($!)
    # Until then it is a shell, which would run our trap if it were killed.
    once grep -q ^python /proc/$!/comm
}
