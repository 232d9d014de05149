# With VOLDRAIN_RIG_STORE=etcd. The controllers run on the machines that are rebooted.
controller:
  nodeName: ""
  nodeSelector: {voldrain.io/storage: "true"}
  etcd:
    nodeNames: [storage-1, storage-2, storage-3]
    image: example.org/etcd:1
  resources:
    requests: {cpu: 10m, memory: 64Mi}
