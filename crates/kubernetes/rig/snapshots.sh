# shellcheck shell=bash
# Scenarios of snapshots and clones.

# The cluster's own parts, which the chart does not install.
install_snapshot_controller() {
    kubectl create -f "$SIDECAR_DIRECTORY/crds" >/dev/null
    kubectl wait --for condition=established -f "$SIDECAR_DIRECTORY/crds" >/dev/null
    "$SIDECAR_DIRECTORY/snapshot-controller" --kubeconfig "$KUBECONFIG" >"$RIG/snapshot-controller.log" 2>&1 &
}

# Takes the snapshot $1 of the claim $2.
create_volume_snapshot() {
    if [ -z "$SIDECAR_DIRECTORY" ]; then
        jq -n --arg name "$1" --arg source_volume_id "$(get_volume_handle "$2")" '{$name, $source_volume_id}' |
            call_driver CreateSnapshot | jq -r .snapshot.snapshotId >"$RIG/snapshot-$1"
        return
    fi
    kubectl apply -f - >/dev/null <<YAML
{apiVersion: snapshot.storage.k8s.io/v1, kind: VolumeSnapshot, metadata: {name: $1},
 spec: {volumeSnapshotClassName: voldrain, source: {persistentVolumeClaimName: $2}}}
YAML
    wait_until check_json .status.readyToUse kubectl get volumesnapshot "$1"
}

# Starts the pod $1 on a new claim of the class $2, which has twice the size of its data source $3, and the text $4.
check_copied_claim() {
    format_claim "$1" "$2" 600Mi | sed "s|storageClassName|dataSource: $3, &|" | kubectl apply -f - >/dev/null
    start_pod "$1" guest-2 "$1" 'sleep infinity'
    [ "$(kubectl exec "$1" -- cat /data/file)" = "$4" ] || fail "the claim $1 lacks the text $4"
    (($(kubectl exec "$1" -- df --output=size -B 1 /data | tail -n 1) > 500 << 20)) || fail "the file system of $1 has not grown"
    delete_pod "$1"
}

check_snapshots() {
    local class snapshot_source
    for class in ext4 xfs; do
        snapshot_source="{apiGroup: snapshot.storage.k8s.io, kind: VolumeSnapshot, name: $class}"
        format_claim "source-$class" $class 300Mi | kubectl apply -f - >/dev/null
        start_pod source guest-2 "source-$class" 'sleep infinity'
        kubectl exec source -- bash -c 'echo first >/data/file; sync /data/file'
        create_volume_snapshot $class "source-$class"
        kubectl exec source -- bash -c 'echo second >/data/file; sync /data/file'
        # On the machine that has the source mounted, whose file system has the same UUID.
        check_copied_claim "clone-$class" $class "{kind: PersistentVolumeClaim, name: source-$class}" second
        delete_pod source
        if [ -n "$SIDECAR_DIRECTORY" ]; then
            kubectl delete pvc "source-$class" >/dev/null
            wait_until check_json "all(.items[]; .spec.claimRef.name != \"source-$class\")" kubectl get pv
        fi
        check_copied_claim "restored-$class" $class "$snapshot_source" first
        log_step "$class: a clone and a restored snapshot have their data"
    done
    [ -n "$SIDECAR_DIRECTORY" ] || return 0
    kubectl delete volumesnapshots --all >/dev/null
    wait_until check_json 'all(.name | startswith("deleted-") | not)' run_voldrain get volumes
}

# The call $2 with the request $3 must fail with the code $1.
expect_driver_error() {
    ! call_driver_with "$2" "$3" >error.log 2>&1 || fail "$2 has accepted $3"
    grep -q "Code: $1" error.log || fail "expected $1 from $2 with $3: $(<error.log)"
}

# Takes a name, a size and a snapshot's identifier.
format_restore_request() {
    jq -n --arg name "$1" --argjson required_bytes "$2" --arg snapshot_id "$3" '{$name, capacity_range: {$required_bytes},
        volume_capabilities: [{block: {}, access_mode: {mode: "SINGLE_NODE_WRITER"}}], volume_content_source: {snapshot: {$snapshot_id}},
        parameters: {snapshotInterval: "365d", snapshotCount: "3"}}'
}

call_snapshot_methods() {
    local volume_id other_id first second page request
    volume_id=$(create_local_volume)
    request="{\"source_volume_id\": \"$volume_id\", \"name\": \"a@ b\"}"
    first=$(call_driver_with CreateSnapshot "$request" | jq -er '.snapshot | select(.readyToUse and .sizeBytes == "8388608").snapshotId')
    [ "$(call_driver_with CreateSnapshot "$request" | jq -r .snapshot.snapshotId)" = "$first" ] || fail "a repetition has made another snapshot"
    second=$(call_driver_with CreateSnapshot "${request/a@ b/second}" | jq -r .snapshot.snapshotId)
    page=$(call_driver_with ListSnapshots '{"max_entries": 1}')
    [ "$({ echo "$page" && jq '{starting_token: .nextToken}' <<<"$page" | call_driver ListSnapshots; } |
        jq -r '.entries[].snapshot.snapshotId' | xargs)" = "$first $second" ] || fail "the pages lack a snapshot"
    expect_driver_error Aborted ListSnapshots '{"starting_token": "invalid"}'

    # The snapshots outlast their volume.
    call_driver_with DeleteVolume "{\"volume_id\": \"$volume_id\"}" >/dev/null
    other_id=$(create_local_volume)
    expect_driver_error AlreadyExists CreateSnapshot "${request/$volume_id/$other_id}"
    expect_driver_error OutOfRange CreateVolume "$(format_restore_request copy 4096 "$first")"
    request=$(format_restore_request copy $((8 << 20)) "$first")
    call_driver_with CreateVolume "$request" >/dev/null
    check_json '.[0].protection.schedules.snapshot_count == 3' voldrain get volumes copy >/dev/null || fail "the copy has no schedule"
    expect_driver_error AlreadyExists CreateVolume "${request/$first/$second}"
    for snapshot_id in "$first" "$first" "$second" invalid; do
        call_driver_with DeleteSnapshot "{\"snapshot_id\": \"$snapshot_id\"}" >/dev/null
    done
    expect_driver_error NotFound CreateVolume "$(format_restore_request late $((8 << 20)) "$first")"
    # Without the source in the reply, the provisioner would delete the volume.
    [ "$(call_driver_with CreateVolume "$request" | jq -r .volume.contentSource.snapshot.snapshotId)" = "$first" ] ||
        fail "a repetition does not name its source"
    wait_until check_json 'map(.name) == ["copy", "db"]' voldrain get volumes
}

check_snapshot_calls() {
    run_with_local_driver call_snapshot_methods
}
