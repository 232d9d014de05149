# shellcheck shell=bash
# Scenarios of the chart's optional settings. `driver_failover` loses a storage node, and must be the last.

check_machines() {
    local node
    for node in "${STORAGE_NODES[@]}"; do mkdir -p "$RIG/$node/lib/disks/"{a,b}/data; done
    change_values --set storage.disksDirectory=/var/lib/disks --set 'storage.disks={/var/lib/disks/a/data,/var/lib/disks/b/data}' \
        --set "storage.networks={203.0.113.0/24,$STORAGE_PREFIX.0/24}"
    wait_until_upgraded
    check_json "all(.nvme_endpoint, .replication_endpoint | startswith(\"$STORAGE_PREFIX.\"))" run_voldrain get nodes >/dev/null ||
        fail "a node advertises an address outside storage.networks"
    run_voldrain create volume first-disk --size 1GiB --replicas 4 >/dev/null
    format_claim machines ext4 64Mi | kubectl apply -f - >/dev/null
    start_pod writer guest-1 machines 'date >/data/time; sync /data/time; touch /tmp/written; sleep infinity'
    wait_until kubectl exec writer -- test -e /tmp/written
    check_json '[.[].disk_statuses[] | select(.replica_count > 0).path] | length == 7 and all(startswith("/var/lib/disks/"))' \
        run_voldrain get nodes >/dev/null || fail "the replicas are not spread over storage.disks: $(run_voldrain get disks)"
    delete_pod writer
    run_voldrain delete volume first-disk >/dev/null
}

# Whether the driver of the CSI controller on the machine $1 answers.
call_driver_on() {
    DRIVER_DIRECTORY=$(echo "$RIG/$1"/lib/kubelet/pods/*/volumes/kubernetes.io~empty-dir/socket) call_driver_with GetCapacity '{}'
}

check_driver_failover() {
    local nodes
    change_values --set csiController.replicaCount=2 --set-string 'csiController.nodeSelector.voldrain\.io/storage=true'
    wait_until check_json '.status.observedGeneration == .metadata.generation' kubectl get deployment voldrain-csi-controller
    # Without its sidecars no pod becomes ready, so the update would wait for ever.
    kubectl delete replicaset "$(select_component csi-controller)" >/dev/null
    wait_until check_json '.items | length == 2 and all(.spec.nodeName // "" | startswith("storage-"))' \
        kubectl get pods "$(select_component csi-controller)"
    mapfile -t nodes < <(kubectl get pods "$(select_component csi-controller)" -o json | jq -r '.items[].spec.nodeName')
    [ "${nodes[0]}" != "${nodes[1]}" ] || fail "both CSI controllers run on ${nodes[0]}"
    wait_until call_driver_on "${nodes[0]}"
    power_off_machine "${nodes[0]}"
    wait_until call_driver_on "${nodes[1]}"
}
