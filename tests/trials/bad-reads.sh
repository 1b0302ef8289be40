# Sourced in place of common.sh by trials in which a store's disk gives EIO for every read, for a while. Its writes go on working.
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
tracer= store=
# It hits the first store, unless `store` has the pid of another. With CONTROL=1 it does nothing. `preadv2` is the store's look into the page cache, which is made to miss.
fail_reads() {
    [[ ${CONTROL:-} ]] && return
    store=${store:-$(pid store-0)}
    strace -f -qq -o /dev/null -p "$store" -e trace=pread64,preadv2 -e inject=preadv2:error=EAGAIN -e inject=pread64:error=EIO &
    tracer=$!
    for _ in {1..100}; do grep -qs '^TracerPid:.0$' /proc/"$store"/task/*/status || return 0; sleep 0.05; done
    echo "can't trace the store"; exit 2
}
# The store stands still as strace lets go, or a call that is under way would get ENOSYS.
mend_reads() {
    [[ $tracer ]] || return 0
    kill -STOP "$store"; sleep 0.1; kill "$tracer"; wait "$tracer"; kill -CONT "$store"
    tracer=
}
# ARGUMENT... Runs the Python program on standard input, in which `disk("fail")` and `disk("mend")` do the above.
# `Outcome(call)` makes a call on another thread, for one that may wait until the disk is mended. Ends the trial as that ends.
with_python() {
    { cat <<PYTHON; cat; } >"$top/program.py"
import os, sys, threading, time
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
def disk(order):
    open("$top/" + order, "w").close()
    while os.path.exists("$top/" + order): time.sleep(0.02)
class Outcome(threading.Thread):
    def __init__(self, call, patience=0.5):
        super().__init__(daemon=True); self.call, self.error = call, None
        self.start(); self.join(patience)
    def run(self):
        try: self.call()
        except OSError as error: self.error = error
def sync(mount):
    top = os.open(mount, os.O_RDONLY); os.fsync(top); os.close(top)
PYTHON
    timeout 90 python3 -u "$top/program.py" "$@" &
    local program=$! order
    while kill -0 $program 2>/dev/null; do
        for order in fail mend; do [[ -e $top/$order ]] && { "${order}_reads"; rm "$top/$order"; }; done
        sleep 0.02
    done
    mend_reads
    wait $program
    case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
}
