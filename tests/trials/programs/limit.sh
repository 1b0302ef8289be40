# Sourced by a trial that is one case of limits.py.
limit() {
    up --nodes 2 --servers 1
    local answer
    answer=$(timeout 120 python3 -B "$here/../../crates/cli/tests/e2e/posix/limits.py" "$A" "$(pid node-0)" "$B" "$(pid node-1)" "$1") || exit 2
    echo "$answer"
    [[ $answer != *WRONG ]]
}
