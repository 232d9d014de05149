# shellcheck shell=bash
# Scenarios in which the release or a machine changes. `authentication` needs a guest-1 that has never had a volume.
# `outage` loses storage-4, and `uninstallation` must be the last.

# Upgrades the chart, and keeps the values $@ for later scenarios.
change_values() {
    VALUES+=("$@")
    upgrade_chart
}

# Without its sidecars the driver's pod never becomes ready, so an upgrade leaves its predecessor running.
delete_previous_driver() {
    wait_until check_json '.status.observedGeneration == .metadata.generation and .status.updatedReplicas == 1' \
        kubectl get deployment voldrain-csi-controller
    kubectl get replicasets "$(select_component csi-controller)" -o json |
        jq -r '.items | sort_by(.metadata.annotations["deployment.kubernetes.io/revision"] | tonumber) | .[:-1][].metadata.name' |
        xargs --no-run-if-empty kubectl delete replicaset >/dev/null
}

wait_until_upgraded() {
    wait_until check_json '.status.observedGeneration == .metadata.generation and .status.updatedNumberScheduled == 4' \
        kubectl get daemonset voldrain-storage
    wait_until check_json 'all(.state == "completed")' run_voldrain rollout status
    wait_until_schedulable
}

check_authentication() {
    change_values --set hosts.authentication=false --set 'hosts.trustedNetworks={192.0.2.0/24}'
    delete_previous_driver
    wait_until_upgraded
    wait_until check_json 'length == 2 and all(.has_secret | not)' run_voldrain get hosts
    log_step "the secrets were removed"
    format_claim authentication ext4 64Mi | kubectl apply -f - >/dev/null
    start_pod writer guest-1 authentication 'while true; do date >/data/time; sync /data/time; touch /tmp/written; sleep 0.2; done'
    wait_until kubectl exec writer -- test -e /tmp/written
    change_values --set hosts.authentication=true
    delete_previous_driver
    wait_until check_json 'length == 2 and all(.has_secret)' run_voldrain get hosts
    log_step "the secrets were set under a running pod"
    # Linux deletes a controller without a secret when it reconnects, which takes a second.
    sleep 5
    kubectl exec writer -- sh -ec 'date >/data/last; sync /data/last' || fail "the pod has lost its volume"
    delete_pod writer
}

set_controller_partition() {
    kubectl patch statefulset voldrain-controller \
        --patch "{\"spec\": {\"updateStrategy\": {\"rollingUpdate\": {\"partition\": $1}}}}" >/dev/null
}

# Whether the operator waits for the controllers, or has made the number of rollouts exceed $1.
has_operator_decided() {
    [[ $(kubectl logs "$(select_component operator)" --tail -1) == *'wait for the upgrade of the controllers'* ]] ||
        check_json "length > $1" run_voldrain rollout status
}

is_pod_deleted() {
    check_json 'all(.items[]; .metadata.deletionTimestamp)' kubectl get pods --field-selector "metadata.name=$1"
}

# Whether the operator has deleted the stopped pod $1, or waits with that for $2.
has_operator_seen_stopped_pod() {
    [[ $(kubectl logs "$(select_component operator)" --tail -1) == *"replace stopped storage pods: they wait for $2"* ]] || is_pod_deleted "$1"
}

# Reboots the machine $1, and requires the operator to keep its outdated pod because it waits for $2.
reboot_with_outdated_pod() {
    local pod
    pod=$(find_pod storage "$1")
    power_off_machine "$1"
    # A kubelet reports this state only briefly, while its machine boots.
    kubectl patch pod "$pod" --subresource status --type json \
        --patch '[{"op": "replace", "path": "/status/containerStatuses/0/state", "value": {"waiting": {"reason": "PodInitializing"}}}]' >/dev/null
    wait_until has_operator_seen_stopped_pod "$pod" "$2"
    ! is_pod_deleted "$pod" >/dev/null || fail "the pod of a rebooting machine is upgraded without waiting for $2"
    power_on_machine "$1"
}

check_upgrade_order() {
    local rollout_count
    rollout_count=$(run_voldrain rollout status -o json | jq length)
    # Kubernetes updates no pod whose ordinal is below the partition.
    set_controller_partition 3
    change_values --set controller.resources.requests.cpu=11m --set storage.resources.requests.cpu=11m
    wait_until has_operator_decided "$rollout_count"
    check_json "length == $rollout_count" run_voldrain rollout status >/dev/null ||
        fail "the storage pods restart before the controllers"

    reboot_with_outdated_pod "${STORAGE_NODES[-1]}" 'the upgrade of the controllers'
    wait_until_schedulable
    set_controller_partition 0
    wait_until_upgraded
}

# The command restarts a pod as the operator's does, and then kills its runner. An upgrade makes that pod outdated.
check_lost_runner() {
    local label=helm-upgrade-0-lost node=${STORAGE_NODES[0]} exit_code=0 run_id
    run_id=$(run_voldrain get nodes "$node" -o json | jq '.[0].run_id')
    # shellcheck disable=SC2016
    run_voldrain rollout run --daemon-only --label $label --wave-size 1 --claim-timeout 30s "$node" \
        --exec 'voldrain-kubernetes restart-storage-pod --release voldrain {node} && kill -KILL $PPID' || exit_code=$?
    ((exit_code == 137)) || fail "the runner ended with $exit_code, expected SIGKILL"
    wait_until check_json ".[0] | .online and .run_id != $run_id" run_voldrain get nodes "$node"
    change_values --set storage.resources.requests.cpu=12m
    wait_until check_json '.state == "completed" and .nodes[0].phase == "done"' run_voldrain rollout status --label $label
    wait_until_upgraded
}

has_no_controller() {
    local controllers
    controllers=$(kubectl exec "$(find_pod csi-node "$1")" -c driver -- ls /sys/class/nvme) && [ -z "$controllers" ]
}

# Sets the value of the label `absent` that the node plugins select, which no machine has. null removes the selector.
set_plugin_selector() {
    kubectl patch daemonset voldrain-csi-node --patch "{\"spec\": {\"template\": {\"spec\": {\"nodeSelector\": {\"absent\": $1}}}}}" >/dev/null
}

# The plugin starts beside idle controllers, so the next device appears without an agent.
check_idle_plugin() {
    local host_nqn
    host_nqn=$(kubectl get csinode guest-2 -o 'jsonpath={.spec.drivers[0].nodeID}')
    format_claim idle ext4 64Mi | kubectl apply -f - >/dev/null
    start_pod first guest-2 idle 'sleep infinity'
    # This volume keeps the controllers until the plugin has stopped.
    run_voldrain create volume everywhere --size 8MiB --replicas 4 >/dev/null
    run_voldrain attach everywhere --host "$host_nqn" >/dev/null
    delete_pod first
    wait_until check_json '.items | length == 0' kubectl get volumeattachments
    set_plugin_selector '"true"'
    wait_until check_json '.items | length == 0' kubectl get pods "$(select_component csi-node)"
    run_voldrain detach everywhere --host "$host_nqn" >/dev/null
    run_voldrain delete volume everywhere >/dev/null
    set_plugin_selector null
    wait_until check_json '[.items[].spec.drivers[]?] | length == 2' kubectl get csinodes
    kubectl rollout status daemonset voldrain-csi-node --timeout 300s >/dev/null
    ! has_no_controller guest-2 >/dev/null || fail "guest-2 has no idle controller"

    start_pod second guest-2 idle 'sleep infinity'
    delete_pod second
    # Only an agent removes them.
    wait_until has_no_controller guest-2
}

check_drained_rollback() {
    local label node=${STORAGE_NODES[-1]} requests='[.items[].spec.containers[0].resources.requests.memory | select(. == "70Mi")]'
    # An earlier installation has aborted a rollout of the next revision's number.
    label=helm-upgrade-$(kubectl get controllerrevisions "$(select_component storage)" -o json | jq '[.items[].revision] | max + 1')-former
    expect_refusal 'command failed' run_voldrain rollout run --label "$label" --wave-size 1 --exec false "$node"
    run_voldrain rollout abort --label "$label" >/dev/null
    drain_node "$node" >/dev/null 2>&1
    upgrade_chart --set storage.resources.requests.memory=70Mi
    wait_until check_json 'any(.hold.reason == "nodes-unavailable")' run_voldrain rollout status
    check_json "$requests | length == 3" kubectl get pods "$(select_component storage)" >/dev/null || fail "expected 3 upgraded pods"
    helm rollback voldrain --namespace voldrain >/dev/null
    wait_until check_json "$requests == []" kubectl get pods "$(select_component storage)"
    kubectl uncordon "$node" >/dev/null
    wait_until check_json 'all(.state == "completed" or .state == "aborted")' run_voldrain rollout status
    wait_until_schedulable
}

check_read_only() {
    local plugin write_command='dd if=/dev/zero bs=4096 count=1 oflag=direct conv=notrunc,nocreat status=none of='
    format_claim raw ext4 8Mi Block | kubectl apply -f - >/dev/null
    POD_EDIT='s/claimName: raw/&, readOnly: true/' start_pod reader guest-2 raw 'sleep infinity'
    # The node plugin stands in for a privileged pod, which no device cgroup restricts.
    plugin=$(find_pod csi-node guest-2)
    expect_refusal 'not permitted' kubectl exec "$plugin" -c driver -- \
        sh -c "$write_command\$(echo /var/lib/kubelet/plugins/kubernetes.io/csi/volumeDevices/publish/*/*)"
    start_pod raw-writer guest-2 raw 'sleep infinity'
    kubectl exec raw-writer -- sh -c "$write_command/data"
    # A known issue, and so an expected failure: the writer has cleared the device's only read-only flag.
    kubectl exec "$plugin" -c driver -- \
        sh -ec "for path in /var/lib/kubelet/plugins/kubernetes.io/csi/volumeDevices/publish/*/*; do $write_command\$path; done" ||
        fail "a privileged pod no longer writes to a read-only volume beside a writer; expect the refusal, and remove the known issue"
    delete_pod reader
    delete_pod raw-writer
}

check_reinstallation() {
    local host_nqn request
    format_claim reinstallation ext4 64Mi | kubectl apply -f - >/dev/null
    # shellcheck disable=SC2016
    POD_EDIT='/restartPolicy/s/Never/Always/' start_pod survivor guest-1 reinstallation \
        'echo start >>/data/starts; sync /data/starts; touch /tmp/start-$(wc -l </data/starts); sleep infinity'
    wait_until kubectl exec survivor -- test -e /tmp/start-1
    # A guest's disk is a snapshot, so it returns without its identity.
    power_off_machine guest-1
    start_guest guest-1

    log_step "a detachment from a node covers its former machines"
    host_nqn=$(kubectl get csinode guest-2 -o 'jsonpath={.spec.drivers[0].nodeID}')
    run_voldrain create volume former --size 8MiB --owner volumes/voldrain-csi >/dev/null
    run_voldrain attach former --host "${host_nqn%:*}:$(openssl rand -hex 16)" >/dev/null
    request=$(run_voldrain get volumes former -o json | jq --arg node_id "$host_nqn" '{volume_id: "former=\(.[0].uuid)", $node_id}')
    wait_until call_driver_with ControllerUnpublishVolume "$request"
    check_json '.[0].attachments == []' run_voldrain get volumes former >/dev/null || fail "the former machine is still attached"

    wait_until kubectl exec survivor -- test -e /tmp/start-2
    log_step "the pod of the reinstalled machine has its volume again"
    delete_pod survivor
}

call_driver_with() {
    call_driver "$1" <<<"$2"
}

check_rollback() {
    local label revision
    revision=$(helm status voldrain --namespace voldrain -o json | jq .version)
    upgrade_chart --set 'storage.configuration=unknown_key = 1'
    wait_until check_json 'any(.items[].status.containerStatuses[]?; .name == "node" and .restartCount > 0)' \
        kubectl get pods "$(select_component storage)"
    reboot_with_outdated_pod "$(run_voldrain get nodes -o json | jq -r 'map(select(.online)) | last | .name')" rollout

    log_step "an attempt at a repair fails too"
    wait_until check_json 'map(select(.online)) | length == 3' run_voldrain get nodes
    upgrade_chart --set 'storage.configuration=unknown_key = 2'
    # The new operator has an empty log.
    kubectl delete pod "$(select_component operator)" >/dev/null
    wait_until is_operator_ready_on system
    reboot_with_outdated_pod "$(run_voldrain get nodes -o json | jq -r 'map(select(.online)) | last | .name')" rollout

    log_step "a pending node gets a bad pod while the rollout is paused"
    wait_until check_json 'map(select(.online)) | length == 3' run_voldrain get nodes
    label=$(run_voldrain rollout status -o json | jq -r '.[] | select(.state == "running") | .label')
    run_voldrain rollout pause --label "$label" >/dev/null
    kubectl delete pod "$(find_pod storage "$(run_voldrain get nodes -o json | jq -r 'map(select(.online)) | last | .name')")" >/dev/null
    wait_until check_json '[.items[].status.containerStatuses[]? | select(.name == "node" and .state.waiting.reason == "CrashLoopBackOff")] | length == 2' \
        kubectl get pods "$(select_component storage)"
    helm rollback voldrain "$revision" --namespace voldrain >/dev/null
    wait_until check_json 'all(.online)' run_voldrain get nodes
    run_voldrain rollout resume --label "$label" >/dev/null
    wait_until_upgraded
}

check_refused_rollback() {
    local label
    # This directory exists and has no disk, so the daemon runs and the controller refuses it.
    upgrade_chart --set storage.dataDirectory=/var/lib/voldrain
    wait_until check_json 'any(.items[]; any(.spec.volumes[]; .hostPath.path == "/var/lib/voldrain")
        and any(.status.containerStatuses[]?; .name == "node" and .state.running))' kubectl get pods "$(select_component storage)"
    wait_until check_json 'any(.state == "failed")' run_voldrain rollout status
    label=$(run_voldrain rollout status -o json | jq -r '.[] | select(.state == "failed") | .label')
    helm rollback voldrain --namespace voldrain >/dev/null
    wait_until check_json 'all(.online)' run_voldrain get nodes
    run_voldrain rollout resume --label "$label" >/dev/null
    wait_until_upgraded
}

# Needs VOLDRAIN_RIG_STORE=etcd.
check_etcd_rollback() {
    local has_missing_image='.spec.containers[0].image == "example.org/etcd:missing"'
    upgrade_chart --set controller.etcd.image=example.org/etcd:missing
    kubectl delete pod voldrain-etcd-0-0 >/dev/null
    wait_until check_json "$has_missing_image" kubectl get pod voldrain-etcd-0-0
    helm rollback voldrain --namespace voldrain >/dev/null
    # A known issue, and so an expected failure: three passes of the operator do not replace the member.
    sleep 30
    check_json "$has_missing_image" kubectl get pod voldrain-etcd-0-0 >/dev/null ||
        fail "a rollback now replaces an etcd member that cannot start; expect that, and remove the known issue"
    kubectl delete pod voldrain-etcd-0-0 >/dev/null
    wait_until check_json '.status.containerStatuses[0].ready' kubectl get pod voldrain-etcd-0-0
}

is_operator_ready_on() {
    check_json "any(.items[]; .spec.nodeName == \"$1\" and .status.containerStatuses[0].ready and (.metadata.deletionTimestamp | not))" \
        kubectl get pods "$(select_component operator)"
}

# The operator's machine loses power for good.
check_outage() {
    local node=${STORAGE_NODES[-1]} guard
    create_machine "$node"
    kubectl label node "$node" role=system >/dev/null
    kubectl label node system role- >/dev/null
    kubectl delete pod "$(select_component operator)" >/dev/null
    wait_until is_operator_ready_on "$node"
    kubectl label node system role=system >/dev/null
    power_off_machine "$node"
    wait_until is_operator_ready_on system

    log_step "an upgrade replaces the operator beside its terminating pod"
    change_values --set storage.allowScaleDown=false
    # The new template gives each node a new guard, and this one cannot start.
    local is_pending=(--field-selector "spec.nodeName=$node,status.phase=Pending" "$(select_component guard)")
    wait_until check_json '.items | length == 1' kubectl get pods "${is_pending[@]}"
    guard=$(kubectl get pods "${is_pending[@]}" -o 'jsonpath={.items[0].metadata.name}')
    wait_until kubectl get pdb "$guard"

    log_step "only the operator allows the eviction of a pending guard"
    kubectl scale deployment voldrain-operator --replicas 0 >/dev/null
    wait_until check_json '.items | length == 0' kubectl get pods "$(select_component operator)" --field-selector spec.nodeName=system
    expect_refusal 'operator does not answer' evict_pod "$guard"
    kubectl scale deployment voldrain-operator --replicas 1 >/dev/null
    wait_until evict_pod "$guard" '?dryRun=All'

    log_step "a Machine that is deleted after its Node is evacuated and released"
    kubectl delete node "$node" >/dev/null
    kubectl delete machine machine --wait=false >/dev/null
    wait_until check_json "$HAS_HOOK_FILTER | not" kubectl get machine machine
    unset 'STORAGE_NODES[-1]'
    wait_until_schedulable
    wait_until check_json 'all(.health == "healthy")' run_voldrain get volumes
}

check_uninstallation() {
    local host_nqn=nqn.2027-01.test:outside-kubernetes
    wait_until check_json '.items | length == 0' kubectl get volumeattachments
    run_voldrain create volume outside --size 8MiB >/dev/null
    run_voldrain attach outside --host $host_nqn >/dev/null
    expect_refusal "attached to $host_nqn" helm uninstall voldrain --namespace voldrain --timeout 300s
    run_voldrain detach outside --host $host_nqn >/dev/null
    helm uninstall voldrain --namespace voldrain --timeout 300s >/dev/null
}

# Helm deletes an outdated ConfigMap at once, and a pod that names it then survives no reboot.
check_controller_configuration() {
    check_json '.spec.volumes | any(.name == "configuration" and (.configMap | not))' kubectl get pod voldrain-controller-0 >/dev/null ||
        fail "the controller's configuration does not outlast an upgrade that has not reached its pod"
}

# Needs no cluster.
check_numbers() {
    local expected
    helm template voldrain "$REPOSITORY/packaging/helm/voldrain" "${VALUES[@]}" --values - >"$RIG/template.yaml" \
        <<<'{image: {tag: 20270109}, storageClasses: [{name: fast, parameters: {maxIops: 1000000, maxBandwidth: 200Mi}}]}'
    for expected in 'voldrain:20270109' '"maxIops": "1000000"' '"maxBandwidth": "200Mi"'; do
        grep -qF "$expected" "$RIG/template.yaml" || fail "the chart does not render $expected"
    done
}
