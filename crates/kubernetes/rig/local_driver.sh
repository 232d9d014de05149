# shellcheck shell=bash
# Scenarios of the CSI controller alone, beside a local voldrain cluster.

# Runs the command $@ in the directory of a new cluster of four nodes, to which `call_driver` then talks.
run_with_local_driver() (
    DRIVER_DIRECTORY=$(mktemp -d "$RIG/local-XXXX")
    export PATH=$BINARY_DIRECTORY:$PATH VOLDRAIN_CONFIG=$DRIVER_DIRECTORY/config.toml
    cd "$DRIVER_DIRECTORY" || exit
    voldrain cluster up --dir . --nodes 4 --node-capacity 4GiB >/dev/null
    voldrain-kubernetes controller-plugin --socket csi.sock >driver.log 2>&1 &
    driver_pid=$!
    wait_until test -S csi.sock
    "$@"
    kill $driver_pid
    voldrain cluster down --dir . >/dev/null
)

# Creates the volume db with the options $@, and prints its CSI identifier.
create_local_volume() {
    voldrain create volume db --size 8MiB "$@" >/dev/null
    voldrain get volumes db -o json | jq -r '"db=\(.[0].uuid)"'
}

# $1 is what the backup lacks: the volume or its attachment.
unpublish_after_restore() {
    local volume_id request host_nqn=nqn.2026-01.io.voldrain:kubernetes:12345678:app:1 nodes=(node-{0..3})
    voldrain backup store volume.backup >/dev/null
    volume_id=$(create_local_volume)
    voldrain backup store attachment.backup >/dev/null
    voldrain attach db --host $host_nqn >/dev/null
    voldrain cluster kill --dir . controller-0 "${nodes[@]}" >/dev/null
    voldrain controller restore "$1.backup" --force --config-file controller-0/config.toml >/dev/null
    voldrain cluster start --dir . controller-0 >/dev/null
    wait_until voldrain status
    request=$(jq -n --arg volume_id "$volume_id" --arg node_id $host_nqn '{$volume_id, $node_id}')
    # The first attempt precedes the nodes' reports.
    (sleep 3 && voldrain cluster start --dir . "${nodes[@]}" >/dev/null) &
    wait_until call_driver_with ControllerUnpublishVolume "$request"
    wait $!
    wait_until check_json '.[0].health == "healthy"' voldrain get volumes db
    check_json '.[0].attachments == []' voldrain get volumes db >/dev/null ||
        fail "the host is still attached after the restore of a backup without the $1"
}

check_restore() {
    run_with_local_driver unpublish_after_restore volume
    run_with_local_driver unpublish_after_restore attachment
}

expand_beside_full_node() {
    local volume_id required_bytes=$((2 << 30))
    voldrain create volume filler --size 3GiB --replica-nodes node-0 >/dev/null
    volume_id=$(create_local_volume --replica-nodes node-0,node-1,node-2)
    jq -n --arg volume_id "$volume_id" --argjson required_bytes $required_bytes '{$volume_id, capacity_range: {$required_bytes}}' >request.json
    # It keeps the output of the first call that succeeds.
    wait_until call_driver_with ControllerExpandVolume "$(<request.json)"
    jq -e ".capacityBytes == \"$required_bytes\"" "$RIG/wait.log" >/dev/null ||
        fail "expected a capacity of $required_bytes bytes: $(<"$RIG/wait.log")"
}

check_moved_expansion() {
    run_with_local_driver expand_beside_full_node
}
