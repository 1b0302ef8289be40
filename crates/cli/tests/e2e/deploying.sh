# Follows the guide $1 with the package $2, and checks what each step should have brought about.
#
# It must be the first process of new mount, network and pid namespaces. A machine is a network namespace, a host
# name, and an overlay in memory on this machine's root. So nothing is left when it ends, however it ends.
set -euo pipefail
guide=$1 deb=$2 top=$PWD/top

# Our copies of other tests' mounts would keep those alive.
findmnt -rno TARGET,FSTYPE | awk '$2 ~ /^fuse(blk)?\./ { print $1 }' | xargs -rn1 umount -icl 2> /dev/null || true
mkdir "$top" && mount -t tmpfs none "$top"
ip link add switch up type bridge

on() {
    nsenter --net="$top/$1.net" --uts="$top/$1.uts" chroot "$top/$1" env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin \
        bash -euo pipefail -c "cd /root; $2" < /dev/null
}
says() { [[ $(on "$1" "$2" 2>&1) == *$3* ]] || { echo "on $1, \`$2\` doesn't say \"$3\"" >&2 && false; }; }
fails() { says "$1" "! { $2; } || exit; echo -n ' and fails'" "$3*and fails"; }

number=0
for machine in a b c d; do
    root=$top/$machine number=$((number + 1))
    mkdir "$root"{,.upper,.work} && touch "$root".{net,uts}
    mount -t overlay -o "lowerdir=/,upperdir=$root.upper,workdir=$root.work" none "$root"
    mount --bind /dev "$root/dev" && mount -t proc none "$root/proc" && mount -t tmpfs none "$root/run"
    unshare --net="$root.net" --uts="$root.uts" sh -c "hostname $machine; ip link add eth0 type veth peer name $machine netns 1"
    ip link set dev "$machine" up master switch
    on $machine "ip link set lo up; ip link set eth0 up; ip address add 10.0.0.$number/24 dev eth0"
    # Images for containers leave out manuals, and indexing them is slow.
    rm -f "$root"/etc/dpkg/dpkg.cfg.d/* "$root/var/lib/man-db/auto-update"
    : > "$root/etc/fstab"
    cp "$deb" "$root/root/shoal_0.4.0_amd64.deb"
done
trap '[ $? = 0 ] || tail -n 20 "$top"/?/var/log/shoal/* >&2' EXIT

check_package() {
    on a 'systemd-analyze verify shoal-store.service shoal-server.service shoal-mount@mnt-archive.service shoal-nfs{,-mount}.service shoal-smb-mount.service 2>&1 | (! grep shoal)
          systemd-analyze verify /lib/systemd/system/shoal-{store,server}.service
          for page in $(dpkg -L shoal | grep "/man/.*gz"); do LC_ALL=C.UTF-8 man --warnings -l $page 2>&1 > /dev/null | (! grep .); done'
    says a 'man shoal add-disk | tr -s " "' 'remembers the address'
    says a 'man mount.shoal' nosuid
    says a 'shoal run -- cat /proc/self/maps' /usr/lib/shoal/libshoal_preload.so
    says a 'man shoal.toml' 'lease = 3500ms'
    says a '. /usr/share/bash-completion/completions/shoal
            COMP_WORDS=(shoal ad) COMP_CWORD=1; _shoal shoal ad shoal; echo $COMPREPLY' add-disk
    fails a 'shoal status' 'list its stores in /etc/shoal/shoal.toml'
}

check_mounting() {
    on b 'mount -a; [ $(grep -c /mnt/archive /proc/mounts) = 1 ]; mkdir /mnt/other'
    on b 'mount -t shoal -o ro,nosuid,name=second,max_locks=9,x-note 10.0.0.1:10809 /mnt/other'
    says b 'shoal status' second
    says b 'findmnt -no VFS-OPTIONS /mnt/other' ro,nosuid
    fails b 'touch /mnt/other/file' Read-only
    on b 'mount -o remount,rw -t shoal 10.0.0.1:10809 /mnt/other; touch /mnt/other/file; umount /mnt/other'
    fails b 'mount -t shoal 10.0.0.1:1 /mnt/other' "can't reach the store at 10.0.0.1:1"
    fails b 'mount -t shoal -o frobnicate /etc/shoal/shoal.toml /mnt/other' frobnicate
    fails b 'shoal server --background' "can't listen on 0.0.0.0:10810"
    fails b 'shoal add-disk 127.0.0.1:10809' "other machines couldn't reach"
    fails b 'sed s/^listen/lisen/ /etc/shoal/shoal.toml > /etc/shoal/bad.toml
             shoal server --config /etc/shoal/bad.toml' 'no flag --lisen'

    # No systemd runs here. This is its side of the unit: start the command, wait for the word, and stop it.
    on d 'mkdir /mnt/unit; python3 - $(sed -n "s/^ExecStart=//; T; s,%f,/mnt/unit,p" /lib/systemd/system/shoal-mount@.service) << END
import os, socket, subprocess, sys
word = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
word.bind("/run/notify")
for stop, code in (lambda: node.terminate(), 0), (lambda: os.system("shoal evict d:/mnt/unit"), 77):
    node = subprocess.Popen(sys.argv[1:], env={"NOTIFY_SOCKET": "/run/notify"})
    assert word.recv(99) == b"READY=1" and os.path.exists("/mnt/unit/cast")
    stop()
    assert node.wait() == code
END
          umount /mnt/unit'
}

new_disk_has_data() { [ "$(du -sm "$top/d/srv/shoal" | cut -f1)" -gt 4 ]; }
# The disks take turns among all who ask for space, so a few grants in a row may be on the old one.
reach_new_disk() {
    for _ in 1 2 3 4; do
        on b 'head -c 64M /dev/urandom >> /mnt/archive/large; sync /mnt/archive'
        ! new_disk_has_data || break
    done
}

keep_things_beside_the_notes() {
    on a 'cd /var/lib; ls shoal-store/witness-store/*/0 shoal-server/witness-server/*/0; touch shoal-store/store-0123456789abcdef
          mkdir shoal-store/disk shoal-server/keys; touch shoal-store/{disk/state,store-of-the-archive.img} shoal-server/keys/key'
}
check_only_notes_went() {
    [ "$(on a 'cd /var/lib; find shoal-* -type f | sort | xargs')" = "shoal-server/keys/key shoal-store/disk/state shoal-store/store-of-the-archive.img" ]
}

checked=0
after() {
    case $1 in
        'd# dpkg -i '*) check_package ;;
        'c# cat '*) [ "$2" = 12.5 ] ;;
        'c# shoal search '*) [ "$2" = cast ] ;;
        'd# shoal status') [[ $2 == *10.0.0.[12]:10810*b:/mnt/archive*c:/mnt/archive* ]]; check_mounting ;;
        'c# df '*) [[ $2 == *200G* ]]; reach_new_disk ;;
        'a# shoal evict '*) fails c 'cat /mnt/archive/cast' cat: ;;
        'a# shoal check') [[ $2 == *'3 files'*clean* ]]; new_disk_has_data; keep_things_beside_the_notes ;;
        'a# dpkg --purge '*) check_only_notes_went ;;
        'd# dpkg --purge '*)
            [ "$(cd "$top/d.upper" && find . -path '*shoal*' -type f ! -path './srv/*' ! -path './etc/shoal/keys/*')" = "./root/shoal_0.4.0_amd64.deb" ] ;;
        *) return 0 ;;
    esac
    checked=$((checked + 1))
}

while IFS='#' read -r machines command; do
    for machine in $machines; do
        echo "$machine#$command"
        # These machines have no ssh.
        if [[ $command == *scp* ]]; then
            for to in b c d; do cp -rp "$top/a/etc/shoal" "$top/$to/etc"; done
            continue
        fi
        said=$(on "$machine" "$command")
        echo "$said"
        # A person would be slow enough.
        [[ $command != ' kill '* ]] || on "$machine" "while ${command/kill/kill -0} 2> /dev/null; do sleep 0.05; done"
        after "$machine#$command" "$said"
    done
done < <(sed '/^With systemd:/,/^Without:/d' "$guide" | grep -E '^    [a-d ]+# ')
[ $checked = 10 ]
