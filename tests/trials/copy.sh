# Sourced by the trials of `shoal copy`.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
from=$top/source
trees() { python3 -B "$here/trees.py" "$@"; }
copy() { timeout 120 "$S" copy "$@"; }
equal() { trees equal "$from" "$1" || wrong "the copy differs $2"; }
# DIR. It differs after any change beneath that.
fingerprint() { find "$1" -printf '%i %C@ %P\n' | sort | sha1sum; }
# STATUS WORDS COMMAND... It must exit so, and say that.
fails() {
    "${@:3}" >"$top/said" 2>&1
    local code=$?
    ((code == $1)) && grep -q -- "$2" "$top/said" || wrong "${*:3} ended with $code, and not with $1 and \"$2\": $(cat "$top/said")"
}
