# Sourced in place of common.sh by trials that bring the backlog to its hard limit. The first node has the files `mapped` and `plain`.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
up --nodes 3 --servers 1 --size 256MiB --set backlog_runs=${runs:-5} --set lease=${lease:-3500ms}
head -c 8192 /dev/zero >"$A/mapped" && echo plain >"$A/plain" && sync "$A" || exit 2
server=$(pid server-0)
stop_writers() {
    kill -USR1 "$server"
    for ((i = 0; i < 4 * ${runs:-5}; i++)); do echo $i >"$D/mnt/2/$i" && sync "$D/mnt/2/$i"; done &
    for _ in {1..300}; do sed -n "/held=true/,\$p" "$D/log/server-0.log" | grep writers_stopped >/dev/null && { sleep 1; return; }; sleep 0.1; done
    echo "writers weren't stopped"; exit 2
}
# COMMAND... Gives it 8 s to print something, and then lets merging go on.
answers() {
    "$@" >"$top/answer" &
    for _ in {1..80}; do [[ -s $top/answer ]] && break; sleep 0.1; done
    [[ -s $top/answer ]]
    local code=$?
    kill -USR1 "$server"
    return $code
}
