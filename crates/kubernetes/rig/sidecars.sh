# shellcheck shell=bash
# Does the work of the upstream CSI sidecars, for which no package exists: turns claims and attachments into
# calls of the driver. Without it, the rig would need their images.

call_driver() (
    # An upgrade leaves two pods, since neither becomes ready without its sidecars.
    directories=("$RIG"/system/lib/kubelet/pods/*/volumes/kubernetes.io~empty-dir/socket)
    # The whole path is too long for a socket's address.
    cd "${DRIVER_DIRECTORY:-${directories[0]}}" &&
        grpcurl -plaintext -authority localhost -import-path "$SOURCE/../proto" -proto csi.proto -d @ \
            "unix:csi.sock" "csi.v1.Controller/$1"
)

# Takes a claim's or a volume's specification.
CAPABILITY_FILTER='def capability(fs): {access_mode: {mode: "SINGLE_NODE_WRITER"}}
    + if .volumeMode == "Block" then {block: {}} else {mount: {fs_type: fs}} end;'

# Prints the identifier of the volume of the claim $1.
get_volume_handle() {
    kubectl get pv "$(kubectl get pvc "$1" -o 'jsonpath={.spec.volumeName}')" -o 'jsonpath={.spec.csi.volumeHandle}'
}

# Prints the content source of the claim $1. `create_volume_snapshot` keeps a snapshot's identifier in a file.
format_content_source() {
    local name
    name=$(jq -r .spec.dataSource.name <<<"$1")
    case $(jq -r .spec.dataSource.kind <<<"$1") in
    VolumeSnapshot) jq -R '{snapshot: {snapshot_id: .}}' "$RIG/snapshot-$name" ;;
    PersistentVolumeClaim) get_volume_handle "$name" | jq -R '{volume: {volume_id: .}}' ;;
    *) echo null ;;
    esac
}

provision_claim() {
    local claim=$1 class volume
    class=$(kubectl get storageclass "$(jq -r .spec.storageClassName <<<"$claim")" -o json) || return
    volume=$(jq --argjson class "$class" --argjson bytes "$(jq -r .spec.resources.requests.storage <<<"$claim" | numfmt --from=iec-i)" \
        --argjson volume_content_source "$(format_content_source "$claim")" \
        "$CAPABILITY_FILTER"'{name: "pvc-\(.metadata.uid)", $volume_content_source, parameters: ($class.parameters + {"csi.storage.k8s.io/pvc/name": .metadata.name,
        "csi.storage.k8s.io/pvc/namespace": .metadata.namespace}), capacity_range: {required_bytes: $bytes},
        volume_capabilities: [.spec | capability($class.parameters["csi.storage.k8s.io/fstype"])]}' <<<"$claim" | call_driver CreateVolume) || return
    jq --argjson class "$class" --argjson volume "$volume" '{apiVersion: "v1", kind: "PersistentVolume", metadata: {name: "pvc-\(.metadata.uid)"},
        spec: ((.spec | {accessModes, volumeMode, storageClassName}) + {capacity: .spec.resources.requests, claimRef: (.metadata | {name, namespace, uid}),
        csi: {driver: "csi.voldrain.io", volumeHandle: $volume.volume.volumeId, fsType: $class.parameters["csi.storage.k8s.io/fstype"],
        volumeAttributes: $volume.volume.volumeContext, nodeStageSecretRef: ($class.parameters["csi.storage.k8s.io/node-stage-secret-name"]
        | if . then {name: ., namespace: "voldrain"} else null end)}})}' \
        <<<"$claim" | kubectl apply -f -
}

reconcile_attachment() {
    local attachment=$1 name node_id request reply
    name=$(jq -r .metadata.name <<<"$attachment")
    node_id=$(kubectl get csinode "$(jq -r .spec.nodeName <<<"$attachment")" -o 'jsonpath={.spec.drivers[0].nodeID}') || return
    request=$(kubectl get pv "$(jq -r .spec.source.persistentVolumeName <<<"$attachment")" -o json | jq --arg node_id "$node_id" \
        "$CAPABILITY_FILTER"'.spec | {volume_id: .csi.volumeHandle, node_id: $node_id, volume_capability: capability(.csi.fsType),
        volume_context: .csi.volumeAttributes}') || return
    if jq -e .metadata.deletionTimestamp <<<"$attachment"; then
        jq 'del(.volume_capability, .volume_context)' <<<"$request" | call_driver ControllerUnpublishVolume &&
            kubectl patch volumeattachment "$name" --type merge -p '{"metadata": {"finalizers": null}}'
    else
        kubectl patch volumeattachment "$name" --type merge -p "$(jq '{metadata: {finalizers: ["voldrain.io/rig"],
            annotations: {"csi.alpha.kubernetes.io/node-id": .node_id}}}' <<<"$request")" &&
            reply=$(call_driver ControllerPublishVolume <<<"$request") &&
            kubectl patch volumeattachment "$name" --subresource status --type merge \
                -p "$(jq '{status: {attached: true, attachmentMetadata: .publishContext}}' <<<"$reply")"
    fi
}

emulate_sidecars() {
    local object
    set +e
    while sleep 1; do
        kubectl get pvc,volumeattachment -o json | jq -c '.items[]' | while read -r object; do
            if jq -e '.status.phase == "Pending" and (.spec.volumeName | not)' <<<"$object"; then
                provision_claim "$object"
            elif jq -e '.kind == "VolumeAttachment" and (.metadata.deletionTimestamp or (.status.attached | not))' <<<"$object"; then
                reconcile_attachment "$object"
            fi
        done
    done
}
