# Sourced in place of by-hand.sh by trials of moves, copies and restores.
#
# A MACHINE is a state directory, and any word names one. AT is a, b or c: an address for the first disk. COPY=NAME gives a process
# `--copy NAME`. Mounts are on the machine $U. A set-up that fails ends the trial as untested, and a wrong verdict as a defect.
. "$(dirname "${BASH_SOURCE[0]}")/by-hand.sh"
a=127.9.0.1:10809 b=127.9.0.2:10809 c=127.9.0.3:10809
declare -A server_at store_at store_args

store() { M=$1 start "store-$3" store --disk "$top/$2" --listen "${!3}" "${@:4}" || exit 2; store_at[$3]=${pids[-1]} store_args[$3]=$*; } # MACHINE DISK AT
# AT NAME. Its store is started again as that copy's, unless it is already.
declare_copy() { [[ ${store_args[$1]} == *--copy* ]] || { end "${store_at[$1]}"; store ${store_args[$1]} --copy "$2"; }; }
format() { store "$@" --size 256MiB; "$S" mkfs ${KEYS:---no-tls} --store "${!3}" >/dev/null || exit 2; }                 # MACHINE DISK AT
# MACHINE AT. It keeps its address wherever the disk goes, unless PORT says otherwise.
server() {
    : >"$top/server-$2.log"
    M=$1 start "server-$2" server --store "${!2}" --listen "127.9.0.9:${PORT:-10810}" ${COPY:+--copy "$COPY"} && server_at[$2]=${pids[-1]}
}
end() { for it; do kill "$it"; until is_gone "$it"; do sleep 0.05; done; done 2>/dev/null; }
copy() { rm -rf "${top:?}/$2"; cp -a --sparse=always "$top/$1" "$top/$2" || exit 2; } # DISK DISK
ask() { timeout 60 "$S" "${@:2}" ${KEYS:---no-tls} --store "${!1}" ${COPY:+--copy "$COPY"} 2>&1; } # AT COMMAND...

# AT [DIRECTORY]. A mount that only waits is ended, so that it can't come up later.
try_mount() {
    local dir=$top/${2:-m} pid
    mkdir -p "$dir"; mounts+=("$dir"); : >"$dir.log"
    SHOAL_STATE_DIR=$top/state-${U:-user}-mount "$S" mount ${KEYS:---no-tls} --store "${!1}" ${COPY:+--copy "$COPY"} "$dir" 2>>"$dir.log" & pid=$!
    pids+=("$pid"); disown
    for _ in $(seq $((${WAIT:-40} * 20))); do
        grep -q 'is mounted' "$dir.log" && return
        kill -0 "$pid" 2>/dev/null || return 1
        sleep 0.05
    done
    kill -9 "$pid"; false
}
use() { try_mount "$@" || wrong "the sound disk at $1 isn't mounted: $(tail -qn 1 "$top/${2:-m}.log" "$top/server-$1.log")"; } # AT [DIRECTORY]
# FILE [DIRECTORY]. Notes other than the leader's may be a second behind.
save() { echo "$1" >"$top/${2:-m}/$1" && timeout 20 sync "$top/${2:-m}/$1" && sleep 1.5 || exit 2; }
has() { [[ $(timeout 20 cat "$top/${2:-m}/$1") == "$1" ]] || wrong "the disk is served without '$1': $(ls "$top/${2:-m}" | xargs)"; }
look() { use "$1" idle; has "$2" idle; sleep "${3:-1.5}"; umount "$top/idle" || exit 2; } # AT FILE [SECONDS]

# AT. The disk stays closed, says what to do, and can't be mounted from a machine that knows nothing. The reason is left in $why.
stays_closed() {
    for _ in $(seq 100); do
        why=$(ask "$1" status) && wrong "the disk at $1 is served without a claim"
        [[ $why == *"shoal claim"* || $why == *--copy* ]] && break
        sleep 0.1
    done
    U=stranger WAIT=1 try_mount "$1" stranger && wrong "the disk at $1 is mounted without a claim, and has: $(ls "$top/stranger" | xargs)"
    why=$(ask "$1" status) && wrong "the disk at $1 is served without a claim"
    [[ $why == *"shoal claim"* || $why == *--copy* ]] || wrong "the disk at $1 isn't served, and the advice is: $why"
}
# AT CLAIM... As an operator would, who names the absent members when told to.
try_claim() {
    local flags=(${KEYS:---no-tls} --store "${!1}${ADDED:+,$ADDED}")
    [[ $2 == latest ]] && flags+=(${COPY:+--copy "$COPY"})
    why=$(timeout 60 "$S" claim "${@:2}" "${flags[@]}" 2>&1) && return
    [[ $why == *--without* ]] && why=$(timeout 60 "$S" claim "${@:2}" $(grep -oE -- '--without [^ ]+' <<<"$why") "${flags[@]}" 2>&1)
}

# Each of these takes MACHINE AT, and starts a server there.
# The disk opens with no claim.
opens() {
    server "$@" || wrong "the server fails: $(tail -n 1 "$top/server-$2.log")"
    leads "$2"
}
leads() {
    for _ in $(seq 400); do grep -q 'event="leading"' "$top/server-$1.log" && return; sleep 0.1; done
    wrong "the sound disk at $1 isn't served: $(ask "$1" status)"
}
# It stays closed.
closed() { server "$@" || grep -qE 'shoal claim|--copy' "$top/server-$2.log" || exit 2; stays_closed "$2"; }
# It stays closed, and a witness that has seen more refuses `claim latest`.
old() {
    closed "$@"
    try_claim "$2" latest && wrong "the old disk at $2 is taken for the latest, though a witness has seen more"
    [[ $why == *"is old"* ]] || wrong "the claim is refused for another reason: $why"
    stays_closed "$2"
}
# It stays closed until the claim that follows AT is given, and is then served. For `copy NAME` the store and the server are started again as the copy's.
claimed() {
    [[ $3 == copy ]] && { COPY= closed "$1" "$2"; end "${server_at[$2]}"; declare_copy "$2" "$4"; local COPY=$4; }
    closed "$1" "$2"
    try_claim "$2" "${@:3}" || wrong "\`shoal claim ${*:3}\` is refused: $why"
    leads "$2"
}
# AT. The mount's machine has seen more, and says so by itself.
mount_objects() {
    WAIT=10 try_mount "$1" && wrong "the machine that has seen more mounts a disk with only: $(ls "$top/m" | xargs)"
    grep -qE "is old|signed a claim" "$top/m.log" || wrong "the machine that has seen more doesn't say so: $(tail -n 1 "$top/m.log")"
}
