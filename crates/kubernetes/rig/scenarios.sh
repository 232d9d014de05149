# shellcheck shell=bash
# The rig's scenarios, each a function check_NAME. `guard` must precede those that leave volumes, which would block
# its drain too. `fencing` loses guest-1, and `evacuation` loses storage-4.

PAUSE_LIMIT_S=5
STORAGE_NODES=(storage-1 storage-2 storage-3 storage-4)
VALUES=(--values "$SOURCE/values.yaml")
# The machine with the embedded store has a guard too.
OTHER_GUARD_COUNT=1
if has_etcd; then
    VALUES+=(--values "$SOURCE/values-etcd.yaml")
    OTHER_GUARD_COUNT=0
fi

run_voldrain() {
    kubectl exec deployment/voldrain-operator -- voldrain "$@"
}

# Whether the jq filter $1 holds for the JSON that the remaining arguments print.
check_json() {
    "${@:2}" -o json | jq -e "$1"
}

select_component() {
    echo "--selector=app.kubernetes.io/component=$1"
}

upgrade_chart() {
    helm upgrade --install voldrain "$REPOSITORY/packaging/helm/voldrain" --namespace voldrain --create-namespace \
        "${VALUES[@]}" "$@" >"$RIG/helm.log"
}

wait_until_schedulable() {
    wait_until check_json "length == ${#STORAGE_NODES[@]} and all(.online and .state == \"schedulable\" and .out_of_sync_replica_count == 0)" \
        run_voldrain get nodes
    wait_until check_json ".items | length == ${#STORAGE_NODES[@]} + $OTHER_GUARD_COUNT" kubectl get pdb "$(select_component guard)"
}

install_chart() {
    # Only the kind of Cluster API. Its controllers do not run.
    kubectl apply -f - >/dev/null <<YAML
{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: machines.cluster.x-k8s.io},
 spec: {group: cluster.x-k8s.io, scope: Namespaced, names: {kind: Machine, plural: machines},
  versions: [{name: v1beta2, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]}}
YAML
    if [ -n "$PREVIOUS_RELEASE" ]; then
        local OTHER_GUARD_COUNT=0
        helm install voldrain "$PREVIOUS_RELEASE/packaging/helm/voldrain" --namespace voldrain --create-namespace \
            --values "$PREVIOUS_RELEASE/crates/kubernetes/rig/values.yaml" --set image.tag=previous >"$RIG/helm.log"
    else
        upgrade_chart
    fi
    wait_until_schedulable
    wait_until check_json '.status.numberReady == 4' kubectl get daemonset voldrain-storage
    check_json '[.items[].status | .initContainerStatuses[], .containerStatuses[]] | all(.restartCount == 0)' \
        kubectl get pods "$(select_component storage)" >/dev/null || fail "a container of a storage pod has exited"
    log_step "the storage nodes are online"
    wait_until check_json '[.items[].spec.drivers[]?] | length == 2' kubectl get csinodes
    log_step "the node plugins are registered"
}

# Takes a name, a class, a size and a volume mode.
format_claim() {
    cat <<YAML
---
{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: $1},
 spec: {storageClassName: $2, accessModes: [ReadWriteOnce], resources: {requests: {storage: $3}}, volumeMode: ${4:-Filesystem}}}
YAML
}

# Takes the name of a pod, its node, its claim and a script. The claim is at /data, and the rig's files at /share.
# POD_EDIT may hold a sed script for the manifest.
start_pod() {
    local mounts='volumeMounts: [{name: share, mountPath: /share}, {name: data, mountPath: /data}]'
    if check_json '.spec.volumeMode == "Block"' kubectl get pvc "$3" >/dev/null; then
        mounts='volumeMounts: [{name: share, mountPath: /share}], volumeDevices: [{name: data, devicePath: /data}]'
    fi
    sed "${POD_EDIT:-}" <<YAML | kubectl apply -f - >/dev/null
apiVersion: v1
kind: Pod
metadata: {name: $1}
spec:
  nodeSelector: {kubernetes.io/hostname: $2}
  hostNetwork: true
  restartPolicy: Never
  terminationGracePeriodSeconds: 0
  securityContext: {runAsUser: 100, runAsGroup: 100, fsGroup: 100}
  containers:
    - {name: main, image: "example.org/application:1", command: [bash, -euc, $(jq -n --arg text "$4" '$text')], $mounts,
       env: [{name: PATH, value: "/usr/lib/postgresql/15/bin:/usr/bin:/bin"}]}
  volumes:
    - {name: data, persistentVolumeClaim: {claimName: $3}}
    - {name: share, hostPath: {path: /share/output}}
YAML
    mkdir -p "$RIG/share/output"
    chmod 777 "$RIG/share/output"
    wait_until check_json '.status.phase != "Pending"' kubectl get pod "$1"
}

delete_pod() {
    kubectl delete pod "$1" --grace-period 1 >/dev/null
}

drain_node() {
    kubectl drain "$1" --ignore-daemonsets --delete-emptydir-data --timeout "${2:-120s}"
}

get_storage_state() {
    run_voldrain get nodes "$1" -o json | jq -r '.[0].state'
}

reboot_storage_nodes() {
    local node
    for node in "${STORAGE_NODES[@]}"; do
        drain_node "$node" >"$RIG/drain.log" 2>&1 || fail "$(cat "$RIG/drain.log")"
        power_off_machine "$node"
        [ "$(get_storage_state "$node")" = retired ] || fail "kubectl drain returned before $node was retired"
        wait_until check_json '.[0].online | not' run_voldrain get nodes "$node"
        sleep 3
        power_on_machine "$node"
        kubectl uncordon "$node" >/dev/null
        log_step "rebooted $node"
    done
    wait_until_schedulable
}

restart_node_plugins() {
    kubectl rollout restart daemonset voldrain-csi-node >/dev/null
    kubectl rollout status daemonset voldrain-csi-node --timeout 300s >/dev/null
}

upgrade_storage_pods() {
    upgrade_chart --set "storage.resources.requests.memory=$((65 + SECONDS))Mi" --set operator.certificateRenewalInterval=2s \
        --set hosts.secretLifetime=10s
    wait_until check_json 'any(.state == "completed" and (.nodes | length == 4))' run_voldrain rollout status
    check_json '.status | .updatedNumberScheduled == 4' kubectl get daemonset voldrain-storage >/dev/null || fail "a storage pod is outdated"
    wait_until_schedulable
}

start_postgres() {
    start_pod postgres "$1" postgres '[ -d /data/db ] || initdb --no-sync --no-locale /data/db; sync
        chmod 700 /data/db; rm -f /data/db/postmaster.pid; exec postgres -D /data/db -k /tmp -h ""'
    wait_until kubectl exec postgres -- pg_isready -q -h /tmp
}

# Runs pgbench while the command $2... runs, and prints the longest gap between commits.
run_pgbench() {
    local name=$1 pid gap_s start_time=$SECONDS log=$RIG/pgbench-$1.log
    kubectl exec postgres -- pgbench -h /tmp --no-vacuum --client 2 --rate 50 --time 3600 --log --log-prefix "/tmp/log-$name" \
        >"$RIG/pgbench.out" 2>&1 &
    pid=$!
    wait_until kubectl exec postgres -- bash -c "ls /tmp/log-$name.*"
    "${@:2}"
    # This signal ends pgbench as its time limit does.
    kubectl exec postgres -- pkill -ALRM pgbench
    wait $pid || fail "pgbench: $(cat "$RIG/pgbench.out")"
    kubectl exec postgres -- bash -c "cat /tmp/log-$name.*" >"$log"
    gap_s=$(awk '{ time = $5 + $6 / 1e6; if (NR > 1 && time - last > gap) gap = time - last; last = time } END { printf "%.3f", gap }' "$log")
    log_step "$name: $(wc -l <"$log") transactions, longest gap $gap_s s"
    # A gap without a wait here is that of a guest short of CPU.
    run_voldrain top waits --since "$((SECONDS - start_time))s" --limit 1 >&2
    awk "BEGIN { exit !($(wc -l <"$log") > 0 && $gap_s < $PAUSE_LIMIT_S) }" || fail "the gap is over $PAUSE_LIMIT_S s"
}

# Runs PostgreSQL under pgbench during each of the commands $@, kills it, and counts its transactions on another node.
run_under_postgres() {
    local command expected actual
    rm -f "$RIG"/pgbench-*.log
    format_claim postgres ext4 512Mi | kubectl apply -f - >/dev/null
    start_postgres guest-1
    kubectl exec postgres -- pgbench -h /tmp --initialize --quiet 2>/dev/null
    for command; do
        local start_time=$SECONDS
        run_pgbench "$command" "$command"
        run_pgbench "$command-control" sleep "${VOLDRAIN_CONTROL_SECONDS:-$((SECONDS - start_time))}"
    done
    delete_pod postgres
    start_postgres guest-2
    expected=$(cat "$RIG"/pgbench-*.log | wc -l)
    actual=$(kubectl exec postgres -- psql -h /tmp -Atc 'select count(*) from pgbench_history')
    ((actual == expected)) || fail "pgbench committed $expected transactions, and the database has $actual"
    delete_pod postgres
    run_voldrain verify --all >/dev/null
}

check_patching() {
    local index
    for index in {1..11}; do run_voldrain create volume "idle-$index" --size 1MiB >/dev/null; done
    run_under_postgres reboot_storage_nodes
    wait_until check_json 'map(.target_count) | max - min <= 1' run_voldrain get nodes
}

check_upgrade() {
    run_under_postgres restart_node_plugins upgrade_storage_pods
}

upgrade_release() {
    upgrade_storage_pods
    kubectl rollout status daemonset voldrain-csi-node --timeout 300s >/dev/null
}

# Needs VOLDRAIN_PREVIOUS_RELEASE, and must be the first scenario.
check_release() {
    [ -n "$PREVIOUS_RELEASE" ] || fail "set VOLDRAIN_PREVIOUS_RELEASE"
    run_under_postgres upgrade_release
}

check_fencing() {
    local output=$RIG/share/output acknowledged_count
    format_claim fencing xfs 300Mi | kubectl apply -f - >/dev/null
    # shellcheck disable=SC2016
    start_pod old-writer guest-1 fencing 'for ((index = 1; ; index++)); do
        echo $index | dd of=/data/records oflag=append,sync conv=notrunc status=none 2>/share/error || break
        echo $index >>/share/acknowledged; sleep 0.1; done; touch /share/stopped; sleep infinity'
    wait_until test -s "$output/acknowledged"
    kubectl run freezer --image example.org/application:1 --restart Never --privileged --overrides \
        '{"spec": {"nodeName": "guest-1", "hostPID": true, "hostNetwork": true}}' --command -- pkill -STOP kubelet >/dev/null
    wait_until check_json '.status.conditions | any(.type == "Ready" and .status != "True")' kubectl get node guest-1
    [ ! -e "$output/stopped" ] || fail "the writer stopped before its node was declared lost"
    kubectl taint node guest-1 node.kubernetes.io/out-of-service=nodeshutdown:NoExecute >/dev/null
    start_pod new-writer guest-2 fencing 'echo new >>/data/records; sync /data/records; touch /tmp/written; sleep infinity'
    wait_until test -e "$output/stopped"
    grep -q 'Input/output error' "$output/error" || fail "the old writer ended with: $(cat "$output/error")"
    wait_until kubectl exec new-writer -- test -e /tmp/written
    acknowledged_count=$(wc -l <"$output/acknowledged")
    kubectl exec new-writer -- head -n "$acknowledged_count" /data/records | cmp - "$output/acknowledged" ||
        fail "an acknowledged record is missing"
    [ "$(kubectl exec new-writer -- tail -n 1 /data/records)" = new ] || fail "the old writer wrote after the new one"
    log_step "the old writer was fenced after $acknowledged_count records, all of which are present"
    delete_pod new-writer
}

check_guard() {
    local first=${STORAGE_NODES[0]} second=${STORAGE_NODES[1]}
    kubectl cordon "$first" >/dev/null
    kubectl drain "$first" --ignore-daemonsets --dry-run=server --timeout 2s >/dev/null 2>&1 || true
    [ "$(get_storage_state "$first")" = schedulable ] || fail "a cordon or a dry run drained $first"
    kubectl uncordon "$first" >/dev/null

    log_step "an eviction without a cordon is refused"
    expect_refusal 'only while it is cordoned' evict_pod "$(find_pod guard "$first")"

    log_step "a blocked drain names the volume, and uncordon cancels it"
    run_voldrain create volume pinned --size 1MiB --replica-nodes "$first" >/dev/null
    run_voldrain cordon "${STORAGE_NODES[@]:1}" --label rig >/dev/null
    ! drain_node "$first" 12s >"$RIG/drain.log" 2>&1 || fail "a node with the only replica of a volume was drained"
    grep -q 'volume pinned blocks it' "$RIG/drain.log" || fail "$(cat "$RIG/drain.log")"
    kubectl uncordon "$first" >/dev/null
    run_voldrain delete volume pinned >/dev/null
    run_voldrain uncordon "${STORAGE_NODES[@]:1}" --label rig >/dev/null
    wait_until_schedulable

    log_step "uncordon leaves another team's label"
    run_voldrain drain "$second" --label firmware --retire >/dev/null 2>&1
    drain_node "$second" >/dev/null 2>&1
    kubectl uncordon "$second" >/dev/null
    wait_until check_json '.[0] | .drain_labels == ["firmware"] and .state == "retired"' run_voldrain get nodes "$second"
    run_voldrain uncordon "$second" --label firmware >/dev/null
    wait_until_schedulable

    log_step "a drain blocks while the operator is down"
    stop_operator
    ! drain_node "$first" 15s >"$RIG/drain.log" 2>&1 || fail "a node was drained without the operator"
    grep -q 'disruption budget' "$RIG/drain.log" || fail "$(cat "$RIG/drain.log")"
    kubectl scale deployment voldrain-operator --replicas 1 >/dev/null
    drain_node "$first" >/dev/null 2>&1
    kubectl uncordon "$first" >/dev/null
    wait_until_schedulable
}

HAS_HOOK_FILTER='.metadata.annotations // {} | keys | any(startswith("pre-terminate"))'

# Gives the storage node $1 a replica and a Machine.
create_machine() {
    local node=$1
    run_voldrain create volume resident --size 8MiB --replica-nodes "$node,${STORAGE_NODES[0]},${STORAGE_NODES[1]}" >/dev/null
    kubectl apply -f - >/dev/null <<<'{"apiVersion": "cluster.x-k8s.io/v1beta2", "kind": "Machine",
        "metadata": {"name": "machine", "finalizers": ["voldrain.io/rig"]}}'
    kubectl annotate node "$node" cluster.x-k8s.io/{machine=machine,cluster-namespace=voldrain} >/dev/null
    wait_until check_json "$HAS_HOOK_FILTER" kubectl get machine machine
}

check_evacuation() {
    local node=${STORAGE_NODES[-1]}
    create_machine "$node"
    kubectl delete machine machine --wait=false >/dev/null
    drain_node "$node" >/dev/null 2>&1
    check_json '.[0].replica_count == 0' run_voldrain get nodes "$node" >/dev/null || fail "the drain returned before the evacuation"
    wait_until check_json "$HAS_HOOK_FILTER | not" kubectl get machine machine
    power_off_machine "$node"
    kubectl delete node "$node" >/dev/null
    unset 'STORAGE_NODES[-1]'
    wait_until_schedulable
    check_json 'all(.health == "healthy")' run_voldrain get volumes >/dev/null || fail "a volume is not healthy"
}

# The remaining scenarios need the upstream sidecars.

check_expansion() {
    local claim
    { format_claim ext4 ext4 300Mi && format_claim xfs xfs 300Mi && format_claim block ext4 300Mi Block; } | kubectl apply -f - >/dev/null
    for claim in ext4 xfs block; do
        local file=/data/file size_command='df --output=size -B 1 /data | tail -n 1'
        [ $claim != block ] || file=/data size_command='wc -c </data'
        start_pod $claim guest-2 $claim 'sleep infinity'
        kubectl exec $claim -- bash -c "echo $claim | dd of=$file conv=fsync status=none"
        kubectl patch pvc $claim -p '{"spec": {"resources": {"requests": {"storage": "600Mi"}}}}' >/dev/null
        wait_until check_json '.status.capacity.storage == "600Mi"' kubectl get pvc $claim
        (($(kubectl exec $claim -- bash -c "$size_command") > 500 << 20)) || fail "the pod of $claim does not see the new size"
        [ "$(kubectl exec $claim -- head -n 1 $file)" = $claim ] || fail "$claim lost its data"
        delete_pod $claim
    done
    kubectl delete pvc ext4 xfs block >/dev/null
    wait_until check_json '[.items[].spec.claimRef.name] | any(IN("ext4", "xfs", "block")) | not' kubectl get pv
    wait_until check_json '.items | length == 2 and all(.capacity != "0")' kubectl get csistoragecapacities
}

check_claims() {
    local index start_time
    for index in {1..1000}; do format_claim "bulk-$index" ext4 8Mi; done >"$RIG/claims.yaml"
    start_time=$SECONDS
    kubectl create -f "$RIG/claims.yaml" >/dev/null
    wait_until check_json '.items | all(.status.phase == "Bound")' kubectl get pvc
    log_step "1,000 claims were bound in $((SECONDS - start_time)) s"
    kubectl delete -f "$RIG/claims.yaml" --wait=false >/dev/null
    wait_until check_json 'all(.size_bytes != 8388608 or .name == "resident")' run_voldrain get volumes
}

# Runs csi-sanity in a copy of the CSI controller's pod, beside a node plugin.
check_sanity() {
    local access_type
    for access_type in mount block; do
        kubectl get deployment voldrain-csi-controller -o json | jq --arg access_type $access_type '{apiVersion: "v1", kind: "Pod",
            metadata: {name: "sanity"}, spec: (.spec.template.spec | .nodeSelector = {"kubernetes.io/hostname": "guest-2"} | .restartPolicy = "Never"
            | .volumes += [{name: "kubelet", hostPath: {path: "/var/lib/kubelet"}}]
            | .initContainers += [.containers[0] + {restartPolicy: "Always"}]
            | .containers = [{name: "sanity", image: "example.org/sanity:1", securityContext: {privileged: true},
                args: ["--csi.controllerendpoint=/socket/csi.sock", "--csi.endpoint=/var/lib/kubelet/plugins/csi.voldrain.io.sock",
                    "--csi.mountdir=/var/lib/kubelet/sanity-mount", "--csi.stagingdir=/var/lib/kubelet/sanity-staging",
                    "--csi.testvolumesize=67108864", "--csi.testvolumeexpandsize=134217728", "--csi.testvolumeaccesstype=\($access_type)", "--ginkgo.no-color"],
                volumeMounts: [{name: "socket", mountPath: "/socket"},
                    {name: "kubelet", mountPath: "/var/lib/kubelet", mountPropagation: "HostToContainer"}]}])}' | kubectl create -f - >/dev/null
        wait_until check_json '.status.phase | IN("Succeeded", "Failed")' kubectl get pod sanity
        kubectl logs sanity --container sanity >"$RIG/sanity.log"
        log_step "$access_type: $(grep -E '^(SUCCESS|FAIL)!' "$RIG/sanity.log")"
        check_json '.status.phase == "Succeeded"' kubectl get pod sanity >/dev/null || fail "see $RIG/sanity.log"
        delete_pod sanity
    done
}
