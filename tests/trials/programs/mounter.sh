# Sourced before common.sh, by a trial that calls `choose_mounter` after it. $MOUNTER makes the mounts: a `user`, `root`, or root on
# `older-linux`. Only `root` gives mappings a twin, so on the others they hold up the visible file's clearings.
: "${MOUNTER:=user}"
[[ $MOUNTER != user || ${INSIDE:-} ]] || INSIDE=1 exec unshare --mount --propagation private "$0"
[[ $MOUNTER != older-linux || ${INSIDE:-} ]] || INSIDE=1 exec python3 "$(dirname "$0")/../programs/older_linux.py" passthrough "$0"
export MOUNTER
choose_mounter() { as=; [[ $MOUNTER != user ]] || { . "$here/programs/as-user.sh"; as=nobody; }; }
# Runs its input after the helpers of slow_clearing.py.
clearing_program() {
    { sed '/^def is_kept/,$d' "$here/programs/slow_clearing.py"; cat; } | $as timeout 120 /usr/bin/python3 - "$@"
    local code=$?; exit $((code > 1 ? 2 : code))
}
