# shellcheck shell=bash
# Process 1 of a guest, which runs applications. The kernel's command line gives the variables NODE_*.
mkdir -p /dev/pts /dev/shm /var/lib /var/log /lib/modules
mount -t devpts devpts /dev/pts
mount -t tmpfs tmpfs /dev/shm
mount -t tmpfs tmpfs /run
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount /dev/vdb /var/lib
ln -sf bash /bin/sh
cp /var/lib/tools/libseccomp.so.2 /usr/lib
cp /share/hosts /etc/hosts
busybox ip link set lo up
busybox ip address add "$NODE_ADDRESS/24" dev eth0
busybox ip address add "198.51.100.${NODE_ADDRESS##*.}/24" dev eth0
busybox ip link set eth0 up
mkdir -p "/share/$NODE_NAME-log"
mount --bind "/share/$NODE_NAME-log" /var/log
export NODE_SHARES_KERNEL=false NODE_FILES=/share NODE_TOOLS=/var/lib/tools NODE_LABELS=role=application
# shellcheck source=crates/kubernetes/rig/node.sh
. /share/node.sh
