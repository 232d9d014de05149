image:
  # Where you pushed the image that packaging/build-image built. Required.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Runs the controllers, the operator and the CSI controller on the machines' network. Storage nodes and
# node plugins always do.
hostNetwork: false
# Use "[::]" in an IPv6 cluster.
listenAddress: 0.0.0.0

# Routes that lower TCP's retransmission timeout towards voldrain's peers, so that a lost packet costs milliseconds.
peerRoutes:
  hosts: true
  # Needed only before Linux 6.15. It adds a container with NET_ADMIN to each storage pod.
  storage: true

# Set endpoints to use a voldrain cluster that runs elsewhere. The chart then installs only the CSI driver
# and the operator.
external:
  # Such as https://192.0.2.1:7400
  endpoints: []
  # Secrets with ca.crt, tls.crt and tls.key: of an admin identity, which sets the hosts' secrets, and of a
  # volumes identity.
  operatorSecret: ""
  driverSecret: ""

controller:
  # Set one of nodeName, etcd.nodeNames and etcd.endpoints. With etcd, standby controllers take over from one
  # that is rebooted. With nodeName there is one controller, whose store is in dataDirectory on that node.
  nodeName: ""
  dataDirectory: /var/lib/voldrain/controller
  etcd:
    # Three or five nodes, on each of which the chart runs a member. Keep their order.
    nodeNames: []
    dataDirectory: /var/lib/voldrain/etcd
    image: registry.k8s.io/etcd:3.6.16-0
    # Set it to existing once the members run, before you replace one.
    initialClusterState: new
    # For an etcd of your own: the client URLs of all members, and a Secret with ca.crt, tls.crt and tls.key.
    endpoints: []
    secret: ""
    controllerCount: 3
  # Lines for the controller's configuration file.
  configuration: ""
  nodeSelector: {}
  tolerations: []
  resources:
    requests: {cpu: 100m, memory: 256Mi}

storage:
  # The nodes that store replicas.
  nodeSelector:
    voldrain.io/storage: "true"
  tolerations: []
  # Must exist on each node, so that a disk that is not mounted is not replaced by an empty directory.
  dataDirectory: /var/lib/voldrain/node
  # A directory on each disk that takes replicas, such as /mnt/voldrain/a/data. Default: dataDirectory.
  disks: []
  # Contains the mount points of all disks. The pod sees a disk that is mounted later, and starts without a missing one.
  disksDirectory: /mnt/voldrain
  # CIDR ranges of a separate network for replication and for the hosts' I/O. Each storage node advertises its address
  # in one of them. Default: the node's IP.
  networks: []
  # Nodes with the same value of this label can fail together. A node without it is its own failure domain.
  failureDomainLabel: topology.kubernetes.io/zone
  # The storage pods that an upgrade of the chart restarts at a time.
  upgradeWaveSize: 1
  # Lets Cluster Autoscaler choose a storage node, which is then evacuated before it is deleted.
  allowScaleDown: true
  # For PR_SET_IO_FLUSHER, without which a node can deadlock with a pod on its machine that uses a volume.
  capabilities: [SYS_RESOURCE]
  # Lines for each node's configuration file, such as a table [repositories.NAME] for backups.
  configuration: ""
  # A Secret whose keys appear as files in /repositories, for the credentials_file, key_file and ca_file of such tables.
  repositorySecret: ""
  resources:
    requests: {cpu: "1", memory: 1Gi}

hosts:
  # Hosts prove their identity with DH-HMAC-CHAP, which needs CONFIG_NVME_HOST_AUTH. Without it, any process
  # in trustedNetworks can reach any attached volume.
  authentication: true
  trustedNetworks: []
  secretLifetime: 30days
  # The nodes whose pods may use volumes.
  nodeSelector: {}
  # The most volumes that Kubernetes schedules on one of them, up to 16384. Linux is tested with at most 2048.
  maxVolumes: 1024
  kubeletDirectory: /var/lib/kubelet

operator:
  # The version of Cluster API's Machines in this cluster, such as v1beta2, to evacuate those that are deleted.
  machineApiVersion: ""
  certificateRenewalInterval: 1day
  nodeSelector: {}
  tolerations: []

csiController:
  # The pods are spread over machines, and their sidecars elect a leader.
  replicaCount: 2
  # Default: the operator's.
  nodeSelector: {}
  tolerations: []

backup:
  # The source of a volume outside voldrain, such as {nfs: {server: nas, path: /backups}}. With it, a CronJob
  # saves the control store there.
  volume: {}
  schedule: "17 * * * *"
  retainedCount: 48

monitoring:
  # Creates the Prometheus Operator's ServiceMonitors, with these labels.
  serviceMonitors: false
  labels: {}
  # A Secret with ca.crt, tls.crt and tls.key of a read-only identity. Without it only nodes are scraped.
  controllerSecret: ""
  # Also scrapes up to seven series for each volume, labelled by its claim. It needs controllerSecret.
  volumeMetrics: false

sidecars:
  provisioner: registry.k8s.io/sig-storage/csi-provisioner:v6.4.1
  attacher: registry.k8s.io/sig-storage/csi-attacher:v4.13.1
  resizer: registry.k8s.io/sig-storage/csi-resizer:v2.3.1
  snapshotter: registry.k8s.io/sig-storage/csi-snapshotter:v8.7.1

# The chart adds the snapshotter and the VolumeSnapshotClass `voldrain` if the cluster has the API snapshot.storage.k8s.io/v1.
# With `helm template`, pass that in --api-versions.
snapshotClass:
  isDefault: false
  deletionPolicy: Delete

storageClasses:
  - name: voldrain
    isDefault: false
    reclaimPolicy: Delete
    # WaitForFirstConsumer makes the scheduler check the free capacity.
    volumeBindingMode: Immediate
    mountOptions: []
    parameters:
      replicas: "3"
      csi.storage.k8s.io/fstype: ext4
