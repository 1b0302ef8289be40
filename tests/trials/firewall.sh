# Sourced in place of common.sh by trials that drop the packets of some processes.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
trap 'nft delete table ip cut; cd /; down; rm -rf --one-file-system "$top"' EXIT
# Starts a process of the cluster anew in a group of its own, by which the firewall knows its connections.
# A further command runs while it is down.
regroup() {
    kill "$(pid "$1")"
    while "$S" ps --dir "$D" --json | jq -e ".[] | select(.name == \"$1\").alive" >/dev/null; do sleep 0.1; done
    "${@:3}"
    setpriv --regid "$2" --clear-groups "$S" restart --dir "$D" "$1" >/dev/null || exit 2
}
is_leader() { [[ $(leader) == "$1" ]]; }
# Of two servers, the first gets the group 5001 and the lead. The second stays down until then, or it might win the election.
regroup_servers() { regroup server-0 5001; regroup server-1 5002 once is_leader server-0; sleep 2; }
port() { "$S" ps --dir "$D" --json | jq -r ".[] | select(.name == \"$1\").address" | cut -d: -f2; }
nft -f - <<< 'table ip cut {
    chain marks { type filter hook output priority 0; ct state new meta skgid 5001 ct mark set 1; }
    chain cuts { type filter hook input priority 0; }
}' || exit 2
