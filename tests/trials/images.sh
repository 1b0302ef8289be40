# Sourced in place of claims.sh by trials of images in Ceph. There AT is a variable that names an image, as `image` makes them.
[[ ${CEPH_CONF:-} ]] || { [[ -x bench/ceph ]] || exit 2; OSDS=1 exec bench/ceph run "$0"; }
. "$(dirname "${BASH_SOURCE[0]}")/claims.sh"
r() { timeout 90 rbd "$@" 2>/dev/null || exit 2; }
image() { for name; do declare -g "$name=rbd:rbd/$name"; done; }
format() { image "$1"; r create --size 128M --image-feature layering "$1"; "$S" mkfs --no-tls --store "${!1}" >/dev/null || exit 2; }
# MACHINE AT FROM TO. A copy of an image that is being led can have its ends from two moments, so its server is stopped meanwhile.
back_up() { end "${server_at[$2]}"; r cp "$3" "$4"; opens "$1" "$2"; }
declare_copy() { r image-meta set "${!1#rbd:}" shoal.copy "$2"; }
