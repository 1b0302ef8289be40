# Sourced in place of common.sh by trials of a volume that has less than its reserve left. It has the empty `files`.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
up --nodes 1 --servers 1 --size 64MiB
python3 - "$A" <<'END' || exit 2
import os, sys
os.chdir(sys.argv[1])
for number in range(600):
    open(f"f{number}", "x").close()
    for key in range(8):
        os.setxattr(f"f{number}", f"user.tag.k{key}", os.urandom(500).hex().encode())
END
sync "$A"
until [[ $("$S" status --dir "$D" --json | jq '.backlog | .runs + .chunks') == 0 ]]; do sleep 0.1; done
kill -USR1 "$(pid server-0)" && kill -USR2 "$(pid server-0)" || exit 2
cat /dev/zero > "$A/ballast" 2> /dev/null
# With merging and compaction held, the removals of these files' tags take 2 MB of the reserve, and free nothing.
rm "$A"/f{0..249} && sync "$A" || exit 2
files=("$A"/f*)
touch "$A/new" 2> /dev/null && { echo "the volume isn't full"; exit 2; }
