# Sourced. A node that has a file open is paused, while a repair finds that file's name and inode damaged, and drops them.
# The node then goes on, and writes to the file. `answer` is what came of that.
shape=(--nodes 2 --size 1GiB)
until_status() { for _ in {1..100}; do "$S" status --dir "$D" --json 2>/dev/null | jq -e "$1" >/dev/null && return; sleep 0.1; done; false; }
up "${shape[@]}"
# One merge takes it all, so that no name waits in a middle level.
kill -USR1 "$(pid "$(leader)")"; until_status '.backlog.limits[0].held' || exit 2
name=d/2500-QZXJKVWPFHGYBM
mkdir "$A/d"; for i in {1000..4000}; do if ((i == 2500)); then echo first >"$A/$name"; else echo $i >"$A/d/$i-cast"; fi; done
sync "$A"; kill -USR1 "$(pid "$(leader)")"; until_status '.backlog.runs == 0' || exit 2

coproc python3 -uc '
import os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
for line in sys.stdin:
    try: print(eval(line))
    except OSError as error: print(error.strerror)' "$B/$name"
ask() { echo "$1" >&${COPROC[1]}; read -rt 30 answer <&${COPROC[0]}; echo "$1: $answer"; }
# Both nodes read it for longer than `lock_idle_time`, after which the second has no lock that the repair needs.
for _ in {1..36}; do ask 'os.pread(fd, 9, 0), os.fstat(fd)'; cat "$A/$name"; sleep 1; done >/dev/null
node=$(pid node-1); [[ ${CONTROL:-} ]] || kill -STOP $node
"$here/programs/flip.py" "$D/store/0/chunk-0000" QZXJKVWPFHGYBM "$top/places" && timeout 30 "$S" repair "$A" --yes >/dev/null
repaired=$?; kill -CONT $node; ((repaired == 0)) && [[ ! -e $A/$name ]] && "$S" check "$A" >/dev/null || exit 2
sleep 1

ask 'os.pread(fd, 9, 0)'; ask 'os.pwrite(fd, b"second", 0), os.fsync(fd)'; exec {COPROC[1]}>&-
