# Sourced in place of common.sh by trials of a kept volume that an earlier release left too full to change.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
export SHOAL_STATE_DIR=$top/state
flags=(--no-tls --store 127.0.0.1:7000)
pids=()
trap 'cd /; umount --lazy "$top/mnt" 2> /dev/null; kill "${pids[@]}" 2> /dev/null; rm -rf --one-file-system "$top"' EXIT
start() { pids+=("$("$S" "${@:2}" -d --log-file "$1.log")") || exit 2; }

# Mounts the archive $1 at mnt. Further arguments are the server's.
serve_old() {
    cd "$top" && tar -xf "$here/../../crates/cli/tests/volumes/$1.tar.xz" && mkdir mnt || exit 2
    start store store --no-tls --disk disk0 --state-dir "$top/store-state" --listen 127.0.0.1:7000
    start server server "${flags[@]}" --listen 127.0.0.1:7001 --set server_threads=2 "${@:2}"
    server=${pids[-1]}
    # The archive has no state directories.
    [[ $("$S" status "${flags[@]}" 2>&1) == *'shoal claim latest'* ]] || wrong "it is served with neither notes nor a claim"
    "$S" claim latest "${flags[@]}" > /dev/null || wrong "the claim is refused"
    start node mount mnt "${flags[@]}"
}

describe() { (cd mnt && find . -printf '%p %i %s %T@ %C@\n' | sort && find . | sort | xargs getfattr -hd -m - -e hex) | cksum; }
refused() { [[ $("$@" 2>&1) == *'Read-only file system'* ]] || wrong "\`$*\` doesn't give EROFS"; }
is_read_only() { "$S" status "${flags[@]}" | grep -q 'read-only.*add-disk'; }

# Every change is refused until a disk is added, and that changes nothing that a program can see.
demand_read_only_until_a_disk_is_added() {
    local before file
    before=$(describe) || wrong "the volume can't be read"
    refused touch mnt/new
    refused mkdir mnt/new
    file=$(find mnt -type f -print -quit)
    if [[ $file ]]; then
        refused rm "$file"
        refused mv "$file" mnt/new
        refused setfattr -n user.tag.new -v 1 "$file"
        refused dd of="$file" conv=notrunc count=0
    fi
    is_read_only || wrong "the status doesn't say that the volume is read-only"
    start added store --no-tls --disk disk1 --size 64MiB --state-dir "$top/added-state" --listen 127.0.0.1:7002
    "$S" add-disk "${flags[@]}" 127.0.0.1:7002 > /dev/null || wrong "no disk can be added"
    [[ ! $file ]] || dd of="$file" conv=notrunc count=0 status=none || wrong "it is still read-only"
    is_read_only && wrong "the status still says that the volume is read-only"
    until grep -q 'event="upgraded"' server.log; do
        ((SECONDS < 200)) || wrong "the upgrade doesn't end"
        sleep 0.1
    done
    [[ $(describe) == "$before" ]] || wrong "the upgrade has changed the files"
    SECONDS=0
}

stop_and_check() {
    cd "$top" && umount mnt && kill "$server" && timeout 60 tail --pid "$server" -s 0.1 -f /dev/null || exit 2
    "$S" check "${flags[@]}" > check.log || wrong "$(cat check.log)"
}
