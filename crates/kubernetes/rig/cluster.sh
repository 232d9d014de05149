# shellcheck shell=bash
# Starts and stops the rig's control plane, machines and guests. All are on one bridge, 192.0.2.0/24.

# The first address of the service range, at which pods expect the API server.
API_ADDRESS=192.0.2.225
# Each machine has a second address there, for `storage.networks`.
STORAGE_PREFIX=198.51.100
declare -A HOST_NUMBERS=([system]=10 [storage-1]=11 [storage-2]=12 [storage-3]=13 [storage-4]=14 [guest-1]=21 [guest-2]=22)
declare -A MACHINE_PIDS

log_step() {
    printf '[%4d s] %s\n' "$SECONDS" "$*" >&2
}

fail() {
    log_step "FAILED: $*"
    exit 1
}

has_etcd() {
    [ "${VOLDRAIN_RIG_STORE:-}" = etcd ]
}

wait_until() {
    local deadline=$((SECONDS + 300))
    until "$@" >"$RIG/wait.log" 2>&1; do
        ((SECONDS < deadline)) || fail "timed out waiting until: $* ($(tail -n 3 "$RIG/wait.log"))"
        sleep 0.3
    done
}

write_kubeconfig() {
    local name=$1 user=$2 group=$3 token
    token=$(openssl rand -hex 16)
    echo "$token,$user,$user,$group" >>"$RIG/tokens.csv"
    cat >"$RIG/share/$name.kubeconfig" <<YAML
{apiVersion: v1, kind: Config, current-context: rig, contexts: [{name: rig, context: {cluster: rig, user: rig, namespace: voldrain}}],
 clusters: [{name: rig, cluster: {server: "https://$API_ADDRESS", certificate-authority: api.crt}}],
 users: [{name: rig, user: {token: "$token"}}]}
YAML
}

start_control_plane() {
    local name
    ip link set lo up
    ip link add bridge0 type bridge
    ip address add "$API_ADDRESS/24" dev bridge0
    ip link set bridge0 address 02:00:00:00:00:01 up
    # There is no proxy for services, and DNS only with etcd, so these pods run on a known machine.
    local host_names=(voldrain-operator.voldrain.svc)
    has_etcd || host_names+=(voldrain-controller-0.voldrain-controller.voldrain.svc)
    printf '%s\n' '127.0.0.1 localhost' "192.0.2.${HOST_NUMBERS[system]} ${host_names[*]}" >"$RIG/share/hosts"
    openssl req -x509 -newkey rsa:2048 -nodes -keyout "$RIG/ca.key" -out "$RIG/share/api.crt" -subj /CN=rig 2>/dev/null
    openssl req -x509 -newkey rsa:2048 -nodes -keyout "$RIG/api.key" -out "$RIG/api.crt" -subj /CN=api \
        -CA "$RIG/share/api.crt" -CAkey "$RIG/ca.key" -addext basicConstraints=CA:FALSE \
        -addext "subjectAltName=IP:$API_ADDRESS" 2>/dev/null
    write_kubeconfig admin admin system:masters
    for name in "${!HOST_NUMBERS[@]}"; do write_kubeconfig "$name" "system:node:$name" system:nodes; done
    export KUBECONFIG=$RIG/share/admin.kubeconfig KUBECACHEDIR=$RIG/cache

    etcd --data-dir "$RIG/etcd" >"$RIG/etcd.log" 2>&1 &
    kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address $API_ADDRESS --advertise-address $API_ADDRESS \
        --secure-port 443 --service-cluster-ip-range 192.0.2.224/28 --enable-aggregator-routing \
        --tls-cert-file "$RIG/api.crt" --tls-private-key-file "$RIG/api.key" --token-auth-file "$RIG/tokens.csv" \
        --authorization-mode Node,RBAC --service-account-key-file "$RIG/api.key" \
        --service-account-signing-key-file "$RIG/api.key" --service-account-issuer https://kubernetes.default.svc \
        --allow-privileged --kubelet-preferred-address-types InternalIP >"$RIG/apiserver.log" 2>&1 &
    wait_until kubectl get --raw /readyz
    local flags=(--kubeconfig "$KUBECONFIG" --secure-port 0 --leader-elect=false --kube-api-qps 200 --kube-api-burst 400)
    kube-controller-manager "${flags[@]}" --service-account-private-key-file "$RIG/api.key" \
        --root-ca-file "$RIG/share/api.crt" --flex-volume-plugin-dir "$RIG/flex" >"$RIG/controller-manager.log" 2>&1 &
    # The scheduler can retry a pod before its own cache shows the bound claim (kubernetes/kubernetes#93552). The next
    # attempt then waits for this duration, whose default of 5 minutes equals the timeout of wait_until.
    kube-scheduler "${flags[@]}" --pod-max-in-unschedulable-pods-duration 5s >"$RIG/scheduler.log" 2>&1 &
    if has_etcd; then
        # The lifetimes of records are those of kubeadm.
        printf '%s\n' 'cluster.local {' "bind $API_ADDRESS" 'cache 30' 'kubernetes {' "kubeconfig $KUBECONFIG" 'ttl 30' '}' '}' >"$RIG/Corefile"
        coredns -conf "$RIG/Corefile" >"$RIG/coredns.log" 2>&1 &
    fi
}

# Writes the /var/lib of a new node, with the images in $@ unpacked, to $RIG/template.
build_node_template() {
    local image pid socket=$RIG/containerd.sock
    mkdir -p "$RIG/template/voldrain/node"
    printf '%s\n' 'version = 2' 'disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt"]' >"$RIG/import.toml"
    "$NODE_TOOLS/containerd" --config "$RIG/import.toml" --root "$RIG/template/containerd" --state /run/import \
        --address "$socket" >"$RIG/import.log" 2>&1 &
    pid=$!
    wait_until "$NODE_TOOLS/ctr" --address "$socket" version
    for image; do "$NODE_TOOLS/ctr" --address "$socket" --namespace k8s.io images import "$image" >>"$RIG/import.log"; done
    kill $pid
    wait $pid
}

format_mac_address() {
    echo "02:00:00:00:00:${HOST_NUMBERS[$1]}"
}

power_on_machine() {
    local name=$1 address=192.0.2.${HOST_NUMBERS[$1]} labels=voldrain.io/storage=true
    [ "$name" != system ] || labels=role=system
    if [ ! -d "$RIG/$name" ]; then
        mkdir -p "$RIG/$name/log"
        # Image contents never change, unlike containerd's databases.
        cp -al "$RIG/template" "$RIG/$name/lib"
        (cd "$RIG/template" && find . -name '*.db' -exec cp --remove-destination '{}' "$RIG/$name/lib/{}" \;)
    fi
    ip netns add "$name"
    ip link add "$name" type veth peer name eth0 address "$(format_mac_address "$name")" netns "$name"
    ip link set "$name" master bridge0 up
    printf '%s\n' 'link set lo up' "address add "{"$address","$STORAGE_PREFIX.${HOST_NUMBERS[$name]}"}"/24 dev eth0" 'link set eth0 up' | ip -n "$name" -batch -
    NODE_NAME=$name NODE_ADDRESS=$address NODE_LABELS=$labels nsenter --net="/run/netns/$name" \
        unshare --mount --pid --uts --ipc --fork --mount-proc --kill-child bash "$SOURCE/machine.sh" >>"$RIG/$name/log/init.log" 2>&1 &
    MACHINE_PIDS[$name]=$!
}

# The link goes first, so that peers see silence and no closed connection.
power_off_machine() {
    ip link delete "$1"
    kill -KILL "${MACHINE_PIDS[$1]}"
    wait "${MACHINE_PIDS[$1]}" 2>/dev/null || true
    [[ $1 == guest-* ]] || ip netns delete "$1"
}

start_guest() {
    local name=$1
    if [ ! -e "$RIG/guest.img" ]; then
        cp -al "$RIG/template" "$RIG/guest"
        cp -r "$NODE_TOOLS" "$RIG/guest/tools"
        mke2fs -q -t ext4 -O ^has_journal -d "$RIG/guest" "$RIG/guest.img" 4G >/dev/null
    fi
    ip tuntap add "$name" mode tap
    ip link set "$name" master bridge0 up
    "$REPOSITORY/crates/voldrain/tests/guest/run-qemu" "$GUEST_IMAGE" 6.12 "NODE_NAME=$name NODE_ADDRESS=192.0.2.${HOST_NUMBERS[$name]}" \
        -m 2048 -serial "file:$RIG/$name.log" \
        -drive "file=$RIG/guest.img,format=raw,if=virtio,snapshot=on" \
        -virtfs "local,mount_tag=share,security_model=none,path=$RIG/share" \
        -device "virtio-net-pci,netdev=outer,romfile=,event_idx=off,mac=$(format_mac_address "$name")" \
        -netdev "tap,id=outer,ifname=$name,script=no,downscript=no" >"$RIG/$name-qemu.log" 2>&1 &
    MACHINE_PIDS[$name]=$!
}
