n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; B=$PWD/target/release
t(){ tests/isolated 100 python3 ../candidate/thr.py $B/shoal 13 --nodes 240 "$@" 2>&1 | grep -v ^rm | tail -3 | sed 's/Steps[^;]*;//; s/ us:.*//'; }
c(){ PATH=$B:$PATH tests/isolated 60 bash -c "cd \$(mktemp -d); shoal up --dir D --nodes 1 --servers 1 >/dev/null; $PWD/bench/count-requests.py D/mnt/0 1000; shoal down --dir D >/dev/null" 2>&1 | cut -c1-26 | tail -5 | xargs; }
t
[ $((n%2)) = 1 ] && { c; SHOAL_STEER=1 c; }
[ $n = 1 ] && NOWATCH=1 t
[ $n -ge 4 ] && t --random-names --full-paths
true
