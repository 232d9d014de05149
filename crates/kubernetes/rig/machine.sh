# shellcheck shell=bash
# Process 1 of a machine that shares the outer kernel, in namespaces of its own. It cannot mount volumes.
set -e
mount -t tmpfs tmpfs /run
mount --bind "$RIG/$NODE_NAME/lib" /var/lib
mount --bind "$RIG/$NODE_NAME/log" /var/log
mount --bind "$RIG/share/hosts" /etc/hosts
# A kubelet would otherwise change the outer machine's cgroups and kernel settings.
findmnt --list --noheadings --output TARGET --types cgroup,cgroup2 | xargs -n 1 mount -o remount,bind,ro
mount --bind -o ro /proc/sys /proc/sys
for setting in vm/overcommit_memory=1 kernel/panic=10 kernel/panic_on_oops=1; do
    file=$(mktemp -p /run)
    echo "${setting#*=}" >"$file"
    mount --bind "$file" "/proc/sys/${setting%=*}"
done
export NODE_SHARES_KERNEL=true NODE_FILES=$RIG/share
# shellcheck source=crates/kubernetes/rig/node.sh
. "$NODE_FILES/node.sh"
