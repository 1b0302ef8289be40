# Sourced by a trial that needs S3, in place of common.sh. It runs the trial beside a Ceph of its own, in a network
# that has only loopback, and gives `start_s3`.
[[ ${CEPH_DIR:-} ]] || OSDS=1 exec "$(dirname "${BASH_SOURCE[0]}")/../../bench/ceph" run "$0" "$@"
. "$(dirname "${BASH_SOURCE[0]}")/common.sh"
unset {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
export S3=http://127.0.0.1:7480

# Starts Ceph's gateway, makes a bucket, and describes that to the cluster.
start_s3() {
    local pool
    for pool in .rgw.root default.rgw.{log,control,meta,buckets.index,buckets.data}; do
        { timeout 120 ceph osd pool create $pool 1 && timeout 120 ceph osd pool application enable $pool rgw; } &> /dev/null &
    done
    wait
    timeout 120 radosgw-admin user create --uid trial --display-name trial --access-key key --secret secret > /dev/null || exit 2
    # The gateway expects cephx unless told otherwise, and this Ceph has none.
    radosgw -f --ms-mon-client-mode crc --rgw-frontends "beast endpoint=${S3#*//}" --rgw-thread-pool-size 16 &> "$CEPH_DIR/gateway.log" &
    gateway=$!
    disown
    trap 'cd /; down; kill -KILL $gateway; rm -rf --one-file-system "$top"' EXIT
    timeout 120 sh -c "until curl -so /dev/null $S3; do sleep 0.1; done" || exit 2
    (cd "$here/programs" && python3 -Bc 'import s3; s3.request("PUT", "")') || exit 2
    printf '%s = "%s"\n' endpoint $S3 bucket cold access_key_id key secret_access_key secret > "$D/s3.toml"
}
