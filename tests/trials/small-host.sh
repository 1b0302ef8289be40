# Sourced in place of common.sh by trials that keep a disk on a small file system, its host.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
make_host() { mkdir "$top/host" && mount -t tmpfs -o "size=$1,mode=755" none "$top/host" || exit 2; }
room() { df -h --output=avail "$top/host" | tail -n 1 | xargs; }
revive() { for store in "$D"/log/store-*.log; do timeout 30 "$S" restart --dir "$D" "$(basename "$store" .log)"; done; }
trap 'cd /; mount -o remount,size=3G "$top/host"; [[ ! ${has_stopped:-} ]] || revive &>/dev/null; down; kill ${added:-} 2>/dev/null; umount -l "$top/host"; rm -rf --one-file-system "$top"' EXIT
# SIZE FLAG... The whole cluster is on the host.
up_on_host() {
    make_host "$1"
    D=$top/host/cluster A=$top/host/cluster/mnt/0
    up --nodes 1 --servers 1 "${@:2}"
    stores=$("$S" ps --dir "$D" --json | jq '.[] | select(.name | startswith("store")).pid')
}
# Runs a command, during which none of $stores may stop.
watched() {
    "$@" &
    while kill -0 $! 2>/dev/null; do
        for store in $stores; do is_gone "$store" && has_stopped=1 && wrong "a store has stopped, with $(room) free on its host"; done
        ((SECONDS < 400)) || wrong "it hangs, with $(room) free on the host"
        sleep 0.2
    done
    wait $!
}
fill_up() {
    watched dd if=/dev/zero of="$A/big" bs=1M conv=fsync 2>"$top/out"
    grep -q "No space" "$top/out" || wrong "expected ENOSPC; got $(head -n 1 "$top/out")"
    echo "full after $SECONDS s, with $(room) free on the host"
}
