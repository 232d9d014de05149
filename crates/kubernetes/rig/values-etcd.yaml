# With VOLDRAIN_RIG_STORE=etcd. The rig has no DNS, so the one controller stays on a known machine.
controller:
  nodeName: ""
  nodeSelector: {role: system}
  etcd:
    nodeNames: [storage-1, storage-2, storage-3]
    image: example.org/etcd:1
    controllerCount: 1
  resources:
    requests: {cpu: 10m, memory: 64Mi}
