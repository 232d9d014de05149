#!/usr/bin/env bash
# Builds QEMU and a Debian 12 guest from Debian packages, without installing anything and without root.
# Usage: build-image.sh OUTPUT_DIRECTORY. Does nothing if this version of the script has built it before.
# Needs Debian 12 on x86-64 with current package lists (apt-get update).
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
functions=$(dirname "$0")/../../../../packaging/image-functions.sh
# shellcheck source=packaging/image-functions.sh
. "$functions"
script_hash=$(cat "$0" "$functions" | sha256sum)
mkdir -p "$1"
cd "$1"
exec 9>lock
flock 9
if [ "$(cat script-hash 2>/dev/null)" = "$script_hash" ]; then
    exit 0
fi

# Builds the kernel and an initramfs that loads every module and starts /guest-init from the root disk.
build_kernel() {
    local version=$1 metapackage=$2 release module
    unpack_packages build/"$version" "$(apt-cache depends "$metapackage" | awk '$1 == "Depends:" { print $2 }')"
    local modules
    modules=$(find build/"$version" -type d -path '*/lib/modules/*' -prune)
    release=$(basename "$modules")
    local initramfs=build/initramfs-$version
    mkdir -p "$initramfs"/{dev,root,lib/modules/"$release"}
    cp build/busybox/bin/busybox "$initramfs"
    local patterns=(crypto lib block 'net/(9p|core|tls|handshake|ipv4/(inet|tcp)_diag)' 'fs/(9p|ext4|xfs|overlayfs|jbd2|netfs|fscache|configfs|mbcache)'
        'drivers/(nvme|virtio|md/dm-mod|md/dm-crypt|block/brd|block/loop|block/virtio_blk|net/virtio_net|net/net_failover)')
    find "$modules" -type f -regextype posix-extended -regex ".*/kernel/($(IFS='|' && echo "${patterns[*]}"))[/.].*" \
        -exec cp -t "$initramfs/lib/modules/$release" '{}' +
    find "$initramfs" -name '*.ko.xz' -exec build/busybox/bin/busybox unxz '{}' +
    cp "$modules/modules.builtin" "$initramfs/lib/modules/$release"
    build/busybox/bin/busybox depmod -b "$PWD/$initramfs" "$release"
    {
        echo '#!/busybox sh'
        for module in crc32c_generic sha256_generic sha512_generic virtio_pci virtio_blk virtio_net \
            9pnet_virtio 9p ext4 xfs overlay loop brd tcp_diag nvme-tcp nvmet-tcp aes_generic ecb xts dm-crypt; do
            echo "/busybox modprobe $module"
        done
        echo '/busybox mount -t devtmpfs devtmpfs /dev'
        echo '/busybox mount -t ext4 /dev/vda /root'
        echo 'exec /busybox switch_root /root /bin/bash /guest-init'
    } >"$initramfs/init"
    chmod +x "$initramfs/init"
    (cd "$initramfs" && find . | ./busybox cpio -o -H newc) >"initramfs-$version"
    cp build/"$version"/boot/vmlinuz-* "vmlinuz-$version"
}

build_root_disk() {
    local root=build/root
    unpack_with_dependencies $root bash coreutils diffutils grep mawk sed e2fsprogs fio nvme-cli postgresql-15 util-linux mount
    cp build/busybox/bin/busybox $root/bin/busybox
    rm -rf $root/usr/share/{doc,man,locale,i18n} $root/usr/lib/postgresql/*/lib/bitcode
    ln -sf mawk $root/usr/bin/awk
    mkdir -p $root/{dev,proc,sys,tmp,run,mnt,share,etc/nvme}
    printf '%s\n' 'root:x:0:0::/:/bin/bash' 'postgres:x:100:100::/tmp:/bin/bash' >$root/etc/passwd
    printf '%s\n' 'root:x:0:' 'postgres:x:100:' >$root/etc/group
    cat >$root/guest-init <<'INIT'
export PATH=/usr/sbin:/usr/bin:/sbin:/bin:/usr/lib/postgresql/15/bin
busybox mount -t proc proc /proc
busybox mount -t sysfs sysfs /sys
busybox mount -t devtmpfs devtmpfs /dev
busybox mount -t 9p -o trans=virtio,version=9p2000.L,msize=262144 share /share
exec bash /share/init.sh
INIT
    rm -f root.img
    mke2fs -q -t ext4 -O ^has_journal -d $root root.img 1G
}

rm -rf script-hash build packages qemu
unpack_packages build/busybox busybox-static
unpack_with_dependencies qemu qemu-system-x86
build_kernel 6.1 linux-image-amd64
build_kernel 6.12 linux-image-6.12-amd64
build_root_disk
rm -rf build packages
echo "$script_hash" >script-hash
