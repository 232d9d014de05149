image: {repository: example.org/voldrain, tag: "1", pullPolicy: Never}
hostNetwork: true
controller: {nodeName: system}
storage:
  # The rig may itself run without CAP_SYS_RESOURCE.
  capabilities: []
  configuration: |
    shards = 1
    capacity = "20GiB"
  resources:
    requests: {cpu: 10m, memory: 64Mi}
hosts:
  nodeSelector: {role: application}
operator:
  nodeSelector: {role: system}
  machineApiVersion: v1beta2
csiController: {replicaCount: 1}
sidecars:
  provisioner: example.org/provisioner:1
  attacher: example.org/attacher:1
  resizer: example.org/resizer:1
  snapshotter: example.org/snapshotter:1
storageClasses:
  - name: ext4
    parameters: {replicas: 3, csi.storage.k8s.io/fstype: ext4}
  - name: xfs
    parameters: {replicas: 3, blockSize: 512, csi.storage.k8s.io/fstype: xfs}
    mountOptions: [noatime]
  - name: encrypted
    parameters: {encrypted: true, csi.storage.k8s.io/fstype: ext4, csi.storage.k8s.io/node-stage-secret-name: key,
      csi.storage.k8s.io/node-stage-secret-namespace: voldrain}
backup:
  volume: {hostPath: {path: /var/lib/backups, type: DirectoryOrCreate}}
