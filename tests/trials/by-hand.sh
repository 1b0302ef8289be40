# Sourced in place of common.sh by trials that start each process themselves, as docs/deploying.md does.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
pids=() mounts=()
stop() {
    local at
    for at in "${mounts[@]}"; do timeout 20 umount -f -l "$at"; done 2>/dev/null; sleep 1
    kill -9 "${pids[@]}" 2>/dev/null
    for at in "${pids[@]}"; do while [[ $(ls "/proc/$at/task" 2>/dev/null | wc -l) -gt 1 ]]; do sleep 0.05; done; done
    pids=() mounts=(); sleep 0.5
}
trap 'cd /; stop; rm -rf --one-file-system "$top"' EXIT
# Each process keeps its notes in the directory of its machine, $M.
start() { local pid; pid=$(SHOAL_STATE_DIR=$top/state-${M:-a}-$2 timeout ${WAIT:-20} "$S" "${@:2}" ${KEYS:---no-tls} --background --log-file "$top/$1.log") && pids+=("$pid"); }
mount_at() { mkdir -p "$top/$1"; mounts+=("$top/$1"); start "$1" mount --store "$2" "$top/$1"; }
