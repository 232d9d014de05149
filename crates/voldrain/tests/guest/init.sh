# Process 1 of the guest. Reads script names from the console and reports each exit code there.
mount -t configfs configfs /sys/kernel/config
mount -t tmpfs tmpfs /tmp
mkdir -p /dev/shm /opt/voldrain
mount -t tmpfs tmpfs /dev/shm
mount -t 9p -o trans=virtio,version=9p2000.L,msize=262144,ro,cache=loose binary /opt/voldrain
ln -s /proc/self/fd /dev/fd
ln -sf bash /bin/sh
export PATH=$PATH:/opt/voldrain

# QEMU maps 127.0.0.1 to the outer loopback address, so the addresses in the discovery log are valid
# here. The guest has no other route.
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
busybox ip link set lo up
busybox ip address flush dev lo
busybox ip address add 127.0.0.15/24 dev eth0
busybox ip link set eth0 up

stty -echo
echo "guest-status 0"
while read -r name timeout_seconds; do
    timeout --foreground "$timeout_seconds" bash -euo pipefail -c ". /share/functions.sh; . /share/$name.sh" \
        >"/share/$name.out" 2>&1 </dev/null
    echo "guest-status $?"
done
