# shellcheck shell=bash
# Scenarios in which a tool, an operator or the network does something unusual. Each leaves the cluster as it was.

find_pod() {
    kubectl get pods "$(select_component "$1")" --field-selector "spec.nodeName=$2" -o 'jsonpath={.items[0].metadata.name}'
}

# Takes a pod and an optional query string.
evict_pod() {
    kubectl create --raw "/api/v1/namespaces/voldrain/pods/$1/eviction${2:-}" -f - \
        <<<"{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$1\"}}"
}

# Takes the expected part of the error message, and a command that must fail.
expect_refusal() {
    ! "${@:2}" >"$RIG/refusal.log" 2>&1 || fail "this succeeded: ${*:2}"
    grep -q "$1" "$RIG/refusal.log" || fail "expected '$1' from ${*:2}: $(cat "$RIG/refusal.log")"
}

stop_operator() {
    kubectl scale deployment voldrain-operator --replicas 0 >/dev/null
    kubectl wait pod "$(select_component operator)" --for delete --timeout 120s >/dev/null
}

# Karpenter skips the pods of a Node and those that tolerate its taint.
KARPENTER_POD_FILTER='select(any(.metadata.ownerReferences[]?; .kind == "Node") | not)
    | select(any(.spec.tolerations[]?; (.key // "karpenter.sh/disrupted") == "karpenter.sh/disrupted"
        and (.effect // "NoSchedule") == "NoSchedule") | not)'
# Cluster Autoscaler skips the pods of a DaemonSet that opt out.
AUTOSCALER_POD_FILTER='select(.metadata | .ownerReferences[0].kind != "DaemonSet"
    or .annotations["cluster-autoscaler.kubernetes.io/enable-ds-eviction"] != "false")'

# Tries to evict the pods of node $1 that the jq filter $2 selects. Succeeds once none is left.
evict_pods() {
    local pod pods
    pods=$(kubectl get pods --field-selector "spec.nodeName=$1" -o json | jq -r ".items[] | $2 | .metadata.name") || return
    for pod in $pods; do evict_pod "$pod" || true; done
    [ -z "$pods" ]
}

# Drains a storage node as an autoscaler does, and returns it to service.
scale_down_node() {
    local taint=$1 pod_filter=$2 node=${STORAGE_NODES[-1]} pod
    run_voldrain create volume tenant --size 8MiB --replica-nodes "$node,${STORAGE_NODES[0]},${STORAGE_NODES[1]}" >/dev/null
    pod=$(find_pod storage "$node")
    expect_refusal 'disruption budget' evict_pod "$pod"
    kubectl taint node "$node" "$taint:NoSchedule" >/dev/null
    wait_until evict_pods "$node" "$pod_filter"
    check_json '.[0] | .replica_count == 0 and .online' run_voldrain get nodes "$node" >/dev/null ||
        fail "the drain ended before the evacuation"
    [ "$(find_pod storage "$node")" = "$pod" ] || fail "the storage pod was evicted"
    kubectl taint node "$node" "$taint-" >/dev/null
    wait_until_schedulable
    run_voldrain delete volume tenant >/dev/null
}

check_karpenter() {
    scale_down_node karpenter.sh/disrupted "$KARPENTER_POD_FILTER"
}

check_autoscaler() {
    check_json '.items | all(.metadata.annotations["cluster-autoscaler.kubernetes.io/safe-to-evict"] == "true")' \
        kubectl get pods "$(select_component guard)" >/dev/null || fail "a guard prevents the choice of its node"
    scale_down_node ToBeDeletedByClusterAutoscaler "$AUTOSCALER_POD_FILTER"
}

has_backup() {
    compgen -G "$RIG/system/lib/backups/voldrain-*.backup"
}

# Needs the embedded store.
check_store() {
    local node=${STORAGE_NODES[0]} request
    request=$(run_voldrain create volume kept --size 8MiB --owner volumes/voldrain-csi -o json | jq '{volume_id: (if type == "array" then .[0] else . end | "kept=\(.uuid)")}')

    log_step "the machine with the store is not deleted"
    kubectl annotate node system voldrain.io/evacuate=true >/dev/null
    expect_refusal 'control store' kubectl drain system --pod-selector app.kubernetes.io/component=guard --timeout 8s
    kubectl annotate node system voldrain.io/evacuate- >/dev/null
    kubectl uncordon system >/dev/null

    log_step "the store is saved by hand and by the schedule"
    run_voldrain backup store - >"$RIG/store.backup"
    [ -s "$RIG/store.backup" ] || fail "the backup is empty"
    kubectl create job backup --from cronjob/voldrain-backup >/dev/null
    wait_until check_json '.status.succeeded == 1' kubectl get job backup
    has_backup >/dev/null || fail "the job saved no backup"

    log_step "the controller restarts while the operator is down"
    stop_operator
    kubectl delete pod voldrain-controller-0 >/dev/null
    wait_until check_json '.status.conditions | any(.type == "Ready" and .status == "True")' kubectl get pod voldrain-controller-0
    kubectl scale deployment voldrain-operator --replicas 1 >/dev/null
    wait_until_schedulable

    log_step "with an empty store, drains block and no volume counts as deleted"
    upgrade_chart --set controller.dataDirectory=/var/lib/voldrain/empty
    wait_until check_json 'length == 0' run_voldrain get nodes
    expect_refusal 'does not know the storage node' drain_node "$node" 8s
    expect_refusal 'store may be lost' call_driver DeleteVolume <<<"$request"
    kubectl uncordon "$node" >/dev/null
    upgrade_chart
    wait_until_schedulable
    call_driver DeleteVolume <<<"$request" >/dev/null
    check_json 'all(.name != "kept")' run_voldrain get volumes >/dev/null || fail "the volume was not deleted"
}

check_absence() {
    local node=${STORAGE_NODES[-1]} is_updated='.status.updatedNumberScheduled'
    drain_node "$node" >/dev/null 2>&1
    power_off_machine "$node"
    wait_until check_json '.[0].online | not' run_voldrain get nodes "$node"
    upgrade_chart --set storage.resources.requests.memory=63Mi
    wait_until check_json "$is_updated == 3" kubectl get daemonset voldrain-storage
    wait_until check_json 'all(.state == "completed")' run_voldrain rollout status
    power_on_machine "$node"
    kubectl uncordon "$node" >/dev/null
    wait_until check_json "$is_updated == 4" kubectl get daemonset voldrain-storage
    wait_until_schedulable
}

# A pod leaves a node that is cut off, and returns to it. Then the chart refuses to be uninstalled under the pod.
check_partition() {
    format_claim partition ext4 64Mi | kubectl apply -f - >/dev/null
    # shellcheck disable=SC2016
    local script='echo $RANDOM >>/data/starts; sync /data/starts; touch /tmp/written; while sleep 0.2; do date >/data/time; sync /data/time; done'
    start_pod first guest-1 partition "$script"
    wait_until kubectl exec first -- test -e /tmp/written
    ip link set guest-1 nomaster
    wait_until check_json '.status.conditions | any(.type == "Ready" and .status != "True")' kubectl get node guest-1
    kubectl taint node guest-1 node.kubernetes.io/out-of-service=nodeshutdown:NoExecute >/dev/null
    start_pod second guest-2 partition "$script"
    wait_until kubectl exec second -- test -e /tmp/written
    delete_pod second
    ip link set guest-1 master bridge0
    log_step "the pod has moved, and the network is healed"
    kubectl taint node guest-1 node.kubernetes.io/out-of-service- >/dev/null
    start_pod third guest-1 partition "$script"
    wait_until kubectl exec third -- test -e /tmp/written
    log_step "the pod has returned"
    (($(kubectl exec third -- cat /data/starts | wc -l) == 3)) || fail "a pod's record is missing"
    expect_refusal 'volumes are attached' helm uninstall voldrain --namespace voldrain --timeout 120s
    kubectl exec third -- sync /data/starts
    helm rollback voldrain "$(helm history voldrain --namespace voldrain --max 1 -o json | jq '.[0].revision')" --namespace voldrain >/dev/null
    delete_pod third
}

get_leader() {
    run_voldrain status -o json | jq -er .leader
}

# Needs etcd. The leader's machine loses power without a drain, and a standby provisions and attaches a volume.
check_standby() {
    local leader node
    leader=$(get_leader)
    node=$(kubectl get pod "$leader" -o 'jsonpath={.spec.nodeName}')
    power_off_machine "$node"
    format_claim standby ext4 64Mi | kubectl apply -f - >/dev/null
    start_pod standby guest-2 standby 'date >/data/time; sync /data/time; touch /tmp/written; sleep infinity'
    wait_until kubectl exec standby -- test -e /tmp/written
    log_step "a volume was mounted while $node and $leader were down"
    delete_pod standby
    power_on_machine "$node"
    wait_until_schedulable
    wait_until check_json '.status.readyReplicas == 3' kubectl get statefulset voldrain-controller
}

# The backup lacks the last secret of guest-1, and the node of a deleted Machine.
check_outdated_backup() {
    local node host_nqn
    host_nqn=$(kubectl get csinode guest-1 -o 'jsonpath={.spec.drivers[0].nodeID}')
    run_voldrain backup store - >"$RIG/store.backup"
    kubectl exec "$(find_pod csi-node guest-2)" -c driver -- cat /state/secret |
        kubectl exec -i deployment/voldrain-operator -- voldrain host-secret set --host "$host_nqn" --file - >/dev/null
    kubectl scale statefulset voldrain-controller --replicas 0 >/dev/null
    kubectl wait pod voldrain-controller-0 --for delete --timeout 120s >/dev/null
    "$BINARY_DIRECTORY/voldrain" controller restore "$RIG/store.backup" --data-dir "$RIG/system/lib/voldrain/controller" --force >/dev/null
    kubectl apply -f - >/dev/null <<YAML
{apiVersion: cluster.x-k8s.io/v1beta2, kind: Machine, metadata: {name: later, finalizers: [voldrain.io/rig],
 annotations: {pre-terminate.delete.hook.machine.cluster.x-k8s.io/voldrain: voldrain-operator, voldrain.io/node: later}}}
YAML
    kubectl delete machine later --wait=false >/dev/null
    for node in "${STORAGE_NODES[@]}"; do ip link set "$node" nomaster; done
    kubectl scale statefulset voldrain-controller --replicas 1 >/dev/null
    wait_until check_json 'any(.unconfirmed)' run_voldrain get nodes
    # Several passes of the operator.
    sleep 5
    check_json "$HAS_HOOK_FILTER" kubectl get machine later >/dev/null || fail "a Machine is released before the nodes have reported"
    for node in "${STORAGE_NODES[@]}"; do ip link set "$node" master bridge0; done
    wait_until check_json "$HAS_HOOK_FILTER | not" kubectl get machine later
    wait_until_schedulable
    wait_until check_json '.warnings | all(contains("is refused") | not)' run_voldrain status
}

# Starts a pod on the node $1 that has the name of the component $2, and the labels $3.
start_component_stub() {
    kubectl run "voldrain-$2-stub" --image example.org/voldrain:1 --image-pull-policy Never --labels "${3:-}" \
        --overrides "{\"spec\": {\"nodeName\": \"$1\", \"hostNetwork\": true}}" --command -- voldrain-kubernetes guard >/dev/null
}

check_eviction_order() {
    local node=${STORAGE_NODES[0]} labels=app.kubernetes.io/name=voldrain,app.kubernetes.io/instance=voldrain,app.kubernetes.io/component=etcd
    start_component_stub "$node" etcd $labels
    start_component_stub "$node" controller
    kubectl cordon "$node" >/dev/null
    expect_refusal 'has retired the node' evict_pod voldrain-etcd-stub
    kubectl drain "$node" "--pod-selector=app.kubernetes.io/component=guard" --timeout 120s >/dev/null
    expect_refusal 'after its etcd member' evict_pod voldrain-controller-stub
    kubectl drain "$node" --ignore-daemonsets --delete-emptydir-data --force --timeout 120s >/dev/null 2>&1
    kubectl uncordon "$node" >/dev/null
    wait_until_schedulable

    # A known issue, and so an expected failure: without the operator, nothing orders the evictions.
    start_component_stub "$node" etcd $labels
    stop_operator
    kubectl cordon "$node" >/dev/null
    evict_pod voldrain-etcd-stub >/dev/null ||
        fail "an etcd member now waits for the retirement without the operator; expect the refusal, and remove the known issue"
    kubectl uncordon "$node" >/dev/null
    kubectl scale deployment voldrain-operator --replicas 1 >/dev/null
    wait_until is_operator_ready_on system
}
