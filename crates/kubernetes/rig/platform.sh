# shellcheck shell=bash
# Scenarios of the chart's optional settings. `encryption` must follow `machines`, whose restart of the storage pods
# also gives them a repository. `driver_failover` loses a storage node, and must be the last.

# Starts an S3 server with TLS on the bridge, puts its files into the Secret `repository`, and writes the nodes'
# configuration for it to $RIG/s3/node.toml.
start_s3_server() {
    local directory=$RIG/s3 secret
    secret=$(openssl rand -hex 16)
    mkdir -p "$directory/secret"
    jq -n --arg secretKey "$secret" '{identities: [{name: "rig", credentials: [{accessKey: "rig", $secretKey}], actions: ["Admin"]}]}' >"$directory/s3.json"
    (cd "$directory" && exec "$SEAWEEDFS/bin/weed" server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 \
        -volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock \
        -s3.ip.bind="$API_ADDRESS" -s3.cert.file="$RIG/api.crt" -s3.key.file="$RIG/api.key") >"$RIG/s3.log" 2>&1 &
    echo "user = rig:$secret" >"$directory/curl.config"
    printf '%s\n' 'aws_access_key_id = rig' "aws_secret_access_key = $secret" >"$directory/secret/credentials"
    openssl rand -hex 32 >"$directory/secret/key"
    kubectl create secret generic repository --from-file "$directory/secret" --from-file "ca.crt=$RIG/share/api.crt" >/dev/null
    cat >"$directory/node.toml" <<TOML
shards = 1
capacity = "20GiB"
[repositories.offsite]
url = "s3://backups"
endpoint = "https://$API_ADDRESS:8333"
credentials_file = "/repositories/credentials"
ca_file = "/repositories/ca.crt"
key_file = "/repositories/key"
TOML
}

create_bucket() {
    curl --fail --noproxy '*' --cacert "$RIG/share/api.crt" --config "$RIG/s3/curl.config" --aws-sigv4 aws:amz:us-east-1:s3 \
        --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT "https://$API_ADDRESS:8333/backups"
}

check_machines() {
    local node
    for node in "${STORAGE_NODES[@]}"; do mkdir -p "$RIG/$node/lib/disks/"{a,b}/data; done
    start_s3_server
    change_values --set storage.disksDirectory=/var/lib/disks --set 'storage.disks={/var/lib/disks/a/data,/var/lib/disks/b/data}' \
        --set "storage.networks={203.0.113.0/24,$STORAGE_PREFIX.0/24}" \
        --set storage.repositorySecret=repository --set-file "storage.configuration=$RIG/s3/node.toml"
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

set_secret() {
    kubectl create secret generic key --from-literal "$1" --dry-run=client -o yaml | kubectl apply -f - >/dev/null
}

# Runs start_pod with the arguments $3..., expects the text $1 in the pod's events, and then sets the secret $2.
start_pod_after_refusal() {
    start_pod "${@:3}" &
    wait_until check_json "any(.items[].message; contains(\"$1\"))" kubectl get events --field-selector "involvedObject.name=$3"
    set_secret "$2"
    wait $!
}

# Does the resizer's work for the claim $1, whose volume is $2, and waits for the kubelet.
grow_claim() {
    local volume_id size='{"storage": "128Mi"}'
    volume_id=$(kubectl get pv "$2" -o 'jsonpath={.spec.csi.volumeHandle}')
    kubectl patch pvc "$1" -p "{\"spec\": {\"resources\": {\"requests\": $size}}}" >/dev/null
    wait_until call_driver_with ControllerExpandVolume "{\"volume_id\": \"$volume_id\", \"capacity_range\": {\"required_bytes\": $((128 << 20))}}"
    kubectl patch pvc "$1" --subresource status --type merge \
        -p "{\"status\": {\"allocatedResources\": $size, \"allocatedResourceStatuses\": {\"storage\": \"NodeResizePending\"}}}" >/dev/null
    kubectl patch pv "$2" -p "{\"spec\": {\"capacity\": $size}}" >/dev/null
    wait_until check_json '.status.capacity.storage == "128Mi"' kubectl get pvc "$1"
}

# Prints the volume $1 as the storage nodes have it.
export_volume() {
    run_voldrain export "$1" /dev/shm/image >/dev/null 2>&1
    kubectl exec deployment/voldrain-operator -- sh -c 'cat /dev/shm/image && rm /dev/shm/image'
}

has_no_mapping() {
    [ "$(kubectl exec "$(find_pod csi-node "$1")" -c driver -- dmsetup ls)" = 'No devices found' ]
}

# Binds a claim named $1 to the voldrain volume $1, with the settings of the PersistentVolume $2.
bind_static_claim() {
    kubectl get pv "$2" -o json | jq --arg name "$1" --arg handle "$1=$(run_voldrain get volumes "$1" -o json | jq -r '.[0].uuid')" \
        '{apiVersion, kind, metadata: {$name}, spec: (.spec | del(.claimRef) | .csi.volumeHandle = $handle)}' | kubectl apply -f - >/dev/null
    format_claim "$1" encrypted 128Mi | sed "s/storageClassName/volumeName: $1, &/" | kubectl apply -f - >/dev/null
}

check_encryption() {
    local volume backup_id text=text-that-must-stay-secret
    { format_claim secret encrypted 64Mi && format_claim secret-block encrypted 8Mi Block; } | kubectl apply -f - >/dev/null
    set_secret other=value
    start_pod_after_refusal 'has no key' passphrase=right secret-writer guest-1 secret \
        "echo $text >/data/file; sync /data/file; touch /tmp/written; sleep infinity"
    wait_until kubectl exec secret-writer -- test -e /tmp/written
    start_pod secret-block guest-2 secret-block "echo $text | dd of=/data conv=fsync; touch /tmp/written; sleep infinity"
    volume=$(kubectl get pvc secret -o 'jsonpath={.spec.volumeName}')
    grow_claim secret "$volume"
    (($(kubectl exec secret-writer -- df --output=size -B 1 /data | tail -n 1) > 100 << 20)) || fail "the pod does not see the new size"
    log_step "the encrypted volume has grown"
    wait_until create_bucket
    run_voldrain backup volume "$volume" --repository offsite >/dev/null
    kubectl exec secret-writer -- bash -c 'echo increment >/data/second; sync /data/second'
    run_voldrain backup volume "$volume" --repository offsite >/dev/null
    kubectl exec secret-writer -- bash -c 'echo later >/data/second; sync /data/second'
    wait_until kubectl exec secret-block -- test -e /tmp/written
    [ "$(kubectl exec secret-block -- head -n 1 /data)" = $text ] || fail "the raw block volume lost its data"
    delete_pod secret-block
    delete_pod secret-writer
    wait_until check_json 'all(.attachments == [] or (.claim // "" | contains("/secret") | not))' run_voldrain get volumes
    { has_no_mapping guest-1 && has_no_mapping guest-2; } || fail "a machine keeps the key of a volume that it has unstaged"
    for volume in $(kubectl get pvc secret secret-block -o 'jsonpath={.items[*].spec.volumeName}'); do
        export_volume "$volume" >"$RIG/image"
        [ "$(head -c 4 "$RIG/image")" = LUKS ] || fail "volume $volume has no LUKS header"
        ! grep -q $text "$RIG/image" || fail "the storage nodes have the plain text of volume $volume"
    done

    log_step "a clone of a snapshot opens on another machine, and only with the same passphrase"
    volume=$(kubectl get pvc secret -o 'jsonpath={.spec.volumeName}')
    run_voldrain create snapshot monday --volume "$volume" >/dev/null
    run_voldrain create volume clone --from-snapshot "$volume@monday" --owner volumes/voldrain-csi >/dev/null
    bind_static_claim clone "$volume"
    backup_id=$(run_voldrain get backups --repository offsite -o json | jq -er 'select(length == 2)[1].id')
    run_voldrain create volume restored --from-backup "$backup_id" --owner volumes/voldrain-csi >/dev/null
    bind_static_claim restored "$volume"
    set_secret passphrase=wrong
    start_pod_after_refusal 'does not unlock' $'passphrase=right\n' secret-reader guest-2 clone 'sleep infinity'
    [ "$(kubectl exec secret-reader -- cat /data/file)" = $text ] || fail "the clone lacks the data"

    log_step "an incremental backup of the mounted volume opens with that passphrase"
    start_pod restored-reader guest-1 restored 'sleep infinity'
    [ "$(kubectl exec restored-reader -- cat /data/file /data/second)" = "$text"$'\nincrement' ] || fail "the restored volume lacks the data of its backup"
    delete_pod secret-reader
    delete_pod restored-reader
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
