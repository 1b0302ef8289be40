# Sourced in place of common.sh by trials in which a user, who has two mounts, can start no more processes or threads where the first runs.
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --mount --propagation private "$0"
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
. "$here/programs/as-user.sh"
up --nodes 2 --servers 1 --size 256MiB "$@"
node=$(pid node-0)
# To the node this is the same as if the user's other programs had used up `ulimit -u`. CONTROL=1 leaves it out.
reach_limit() { [[ ${CONTROL:-} ]] || nobody prlimit --pid "$node" --nproc=1: || exit 2; }
lift_limit() { nobody prlimit --pid "$node" --nproc="$(ulimit -u):" 2>/dev/null; }
# Leaves the node an idle thread for ten seconds, as any use of the mount may.
warm_up() { nobody sh -c "touch $A/warm && chmod 600 $B/warm && cat $A/warm" || exit 2; }
