# Sourced after common.sh, by a trial that needs a SAN. The trial then runs again from its start, in a guest (Debian's package
# user-mode-linux) that sees this machine's files read-only, and has Linux's own iSCSI target and initiator.
#
# One LUN is reached by three sessions, which stand for three machines: /dev/a, /dev/b and /dev/c.
if [[ ! ${IS_GUEST:-} ]]; then
    type -P linux.uml iscsiadm sg_persist dmsetup > /dev/null || { echo "install user-mode-linux, open-iscsi, sg3-utils and dmsetup"; exit 2; }
    cat > "$top/init" <<END
#!/bin/bash
export PATH=/usr/sbin:/usr/bin IS_GUEST=1 SHOAL=$(printf %q "$S") TMPDIR=/run
mount -t proc none /proc; mount -t sysfs none /sys; mount -t tmpfs -o size=100% none /run; ln -s /proc/self/fd /dev/fd
bash $(printf %q "$(realpath "$0")") 2>&1 < /dev/null
echo "the guest's verdict: \$?"
echo o > /proc/sysrq-trigger; sleep 10
END
    chmod +x "$top/init"
    TMPDIR=/dev/shm setsid -w timeout -s KILL "${WAIT:-240}" linux.uml mem=1500M rootfstype=hostfs ro init="$top/init" uml_dir="$top" quiet \
        con=null con0=null,fd:1 < /dev/null 2>&1 | sed -u 's/\r//' | tee "$top/guest.log"
    exit "$(sed -n "s/^the guest's verdict: //p" "$top/guest.log" | grep . || echo 2)"
fi

trap '(($? == 0)) || tail -n 25 "$top"/*.log' EXIT
target=iqn.2027-01.test:array loop=/dev/loop0
lun=/sys/kernel/config/target/core/iblock_0/lun
portal=/sys/kernel/config/target/iscsi/$target/tpgt_1
export DM_DISABLE_UDEV=1

start_array() (
    set -e
    mkdir -p /run/lib /run/target/{pr,alua} /run/lock/iscsi; ln -s /usr/lib/uml/modules /run/lib/modules
    modprobe -ad /run configfs crc32c_generic target_core_mod target_core_iblock iscsi_target_mod iscsi_tcp sd_mod loop dm-mod dm-delay \
        dm-multipath dm-round-robin fuse
    mount -t configfs none /sys/kernel/config; mount -t tmpfs none /etc/iscsi; ip link set lo up
    echo -n /run/target > /sys/kernel/config/target/dbroot
    truncate -s 256M /run/lun; losetup "$loop" /run/lun
    echo "0 524288 linear $loop 0" | dmsetup create array
    mkdir -p $lun; echo udev_path=/dev/dm-0 > $lun/control; echo 1 > $lun/enable; echo 1234abcd > $lun/wwn/vpd_unit_serial
    mkdir -p /sys/kernel/config/target/iscsi; mkdir -p $portal/lun/lun_0 $portal/np/127.0.0.1:3260; ln -s $lun $portal/lun/lun_0/lun
    echo 0 > $portal/attrib/authentication; echo 1 > $portal/enable
    echo InitiatorName=iqn.2027-01.test:guest > /etc/iscsi/initiatorname.iscsi; touch /etc/iscsi/iscsid.conf
    iscsid
    for machine in a b c; do
        mkdir -p $portal/acls/iqn.2027-01.test:$machine/lun_0; ln -s $portal/lun/lun_0 $portal/acls/iqn.2027-01.test:$machine/lun_0/lun
        iscsiadm -m iface -I $machine -o new; iscsiadm -m iface -I $machine -o update -n iface.initiatorname -v iqn.2027-01.test:$machine
        iscsiadm -m node -T $target -p 127.0.0.1:3260,1 -I $machine -o new; iscsiadm -m node -T $target -I $machine --login
        once test -b /dev/sd$machine; ln -s sd$machine /dev/$machine
    done > /dev/null
)
start_array; (($? == 0)) || exit 2

# MILLISECONDS. From now on each write takes so long, but for those to the first 16 MiB, which are the store's own.
slow_writes() {
    printf '0 32768 linear %s 0\n32768 491520 delay %s 32768 0 %s 32768 %d\n' $loop $loop $loop "$1" | dmsetup reload array && dmsetup resume array || exit 2
}
holder() { sg_persist -n -r /dev/c &> /dev/null; sg_persist -n -r /dev/c | grep -o 'Key=.*'; }

declare -A host=([a]=127.0.0.2 [b]=127.0.0.3 [c]=127.0.0.4) pid
pair=${host[a]}:10809+${host[b]}:10809
# NAME COMMAND FLAG... Returns once it is ready. Why it isn't is in $top/why.
start() { pid[$1]=$(SHOAL_STATE_DIR=$top/state-$1 timeout 60 "$S" "${@:2}" --no-tls --background --log-file "$top/$1.log" 2> "$top/why"); }
# MACHINE FLAG...
store() { start "$1" store --disk "/dev/$1" --listen "${host[$1]}:10809" --name "store-$1" "${@:2}"; }
server() { start "server-$1" server --store "$pair" --listen "${host[$1]}:10810" --name "server-$1"; }
end() { kill "-$1" "${pid[$2]}"; once is_gone "${pid[$2]}"; }
serves() { [[ $(timeout 1 head -c 8 < "/dev/tcp/${host[$1]}/10809") == NBDMAGIC ]]; } 2> /dev/null

# A pair on a and b, of which a serves; a server on each of a and c; and a mount at $top/mnt.
start_volume() {
    store a --standby --size 200MiB && store b --standby && "$S" mkfs --store "$pair" --no-tls > /dev/null &&
        server a && server c && mkdir "$top/mnt" && start mount mount --store "$pair" "$top/mnt" || { cat "$top/why"; exit 2; }
    mkdir "$top/synced"
}
# NAME
save() {
    head -c 300000 /dev/urandom > "$top/file" && timeout 60 dd if="$top/file" of="$top/mnt/$1" bs=1M conv=fsync status=none ||
        wrong "can't sync the file $1"
    mv "$top/file" "$top/synced/$1"
}
# Another mount must find all that was saved.
compare() {
    mkdir -p "$top/other" && start other mount --store "$pair" "$top/other" || wrong "$(cat "$top/why")"
    local file
    for file in "$top"/synced/*; do cmp "$file" "$top/other/${file##*/}" || wrong "a synced file is lost"; done
    kill -0 "${pid[mount]}" || wrong "the mount is lost"
}
