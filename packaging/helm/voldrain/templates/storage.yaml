{{- define "voldrain.nodeConfiguration" -}}
data_dir = "/data"
tls_dir = "/tls"
controllers = {{ include "voldrain.controllerAddresses" (list . "%s:7401") }}
replication_listen = "{{ .Values.listenAddress }}:7422"
nvme_listen = "{{ .Values.listenAddress }}:4420"
metrics_listen = "{{ .Values.listenAddress }}:7423"
trusted_networks = {{ toJson .Values.hosts.trustedNetworks }}
{{- with .Values.storage.disks }}
disks = {{ toJson . }}
{{- end }}
{{ .Values.storage.configuration }}
{{- end }}

{{- if not .Values.external.endpoints }}
{{- if not (or .Values.hosts.authentication .Values.hosts.trustedNetworks) }}
{{- fail "hosts.authentication is false, so hosts.trustedNetworks must list the networks of the machines" }}
{{- end }}
{{- $disksDirectory := clean .Values.storage.disksDirectory }}
{{- range .Values.storage.disks }}
{{- if not (hasPrefix (print $disksDirectory "/") (clean .)) }}
{{- fail (printf "storage.disks has %q, which is not below storage.disksDirectory %q" . $disksDirectory) }}
{{- end }}
{{- end }}
{{- $component := list . "storage" }}
{{ include "voldrain.serviceAccount" $component }}
---
# No tool may evict a storage pod. Drains pass over it, and wait for the node's guard.
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "voldrain.metadata" $component }}
spec:
  minAvailable: 1000000
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
---
apiVersion: apps/v1
kind: DaemonSet
{{ include "voldrain.metadata" $component }}
spec:
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
  # The operator restarts the pods through a rollout.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
      annotations:
        cluster-autoscaler.kubernetes.io/enable-ds-eviction: "false"
        # Not a ConfigMap, so that a pod keeps its own version until the rollout reaches it.
        voldrain.io/configuration: {{ include "voldrain.nodeConfiguration" . | toJson }}
    spec:
      {{- include "voldrain.podBasics" (list . "storage" true) | nindent 6 }}
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: {{ toJson .Values.storage.nodeSelector }}
      tolerations:
        # A taint must never take a replica away.
        - {operator: Exists, effect: NoExecute}
        # Karpenter evicts every pod that does not tolerate its taint, and this one serves the evacuation.
        - {key: karpenter.sh/disrupted, operator: Exists}
        - {key: ToBeDeletedByClusterAutoscaler, operator: Exists}
        {{- range .Values.storage.tolerations }}
        - {{ toJson . }}
        {{- end }}
      # Longer than the node's shutdown_timeout.
      terminationGracePeriodSeconds: 90
      initContainers: {{- include "voldrain.credentialsContainer" (list . "voldrain.confinedRoot") | nindent 8 }}
      containers:
        - name: node
          {{- include "voldrain.image" . | nindent 10 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: {{ toJson .Values.storage.capabilities }}}
          command:
            - sh
            - -ec
            - >-
              read -r domain </tls/failure-domain;
              {{- with .Values.storage.networks }}
              HOST_IP=$(voldrain-kubernetes find-address{{ range . }} {{ squote . }}{{ end }});
              {{- end }}
              exec voldrain node run --config-file /configuration/node.toml
              --name "$NODE_NAME" --advertise-address "$HOST_IP" --failure-domain "$domain"
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          ports:
            - {name: nvme, containerPort: 4420}
            - {name: replication, containerPort: 7422}
            - {name: metrics, containerPort: 7423}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources: {{ toJson .Values.storage.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if .Values.storage.disks }}
            # At the machine's path, so that `voldrain get disks` names each disk as its operator does.
            - {name: disks, mountPath: {{ quote $disksDirectory }}, mountPropagation: HostToContainer}
            {{- end }}
            {{- if .Values.storage.repositorySecret }}
            - {name: repositories, mountPath: /repositories, readOnly: true}
            {{- end }}
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: configuration, mountPath: /configuration}
        {{- if .Values.peerRoutes.storage }}
        # Not a sidecar, whose failure would keep the node from starting.
        - name: peer-routes
          {{- include "voldrain.image" . | nindent 10 }}
          # Without --always it exits from Linux 6.15, and the kubelet would restart it for ever.
          command: [voldrain, peer-routes, --always]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [NET_ADMIN]}
          resources:
            requests: {cpu: 1m, memory: 16Mi}
        {{- end }}
      volumes:
        - name: data
          hostPath: {path: {{ .Values.storage.dataDirectory | quote }}, type: Directory}
        {{- if .Values.storage.disks }}
        - name: disks
          hostPath: {path: {{ quote $disksDirectory }}, type: Directory}
        {{- end }}
        {{- with .Values.storage.repositorySecret }}
        # Optional, so that a node starts without it.
        - name: repositories
          secret: {secretName: {{ quote . }}, optional: true, defaultMode: 0400}
        {{- end }}
        # On the machine, so that a node starts while the operator is down.
        - name: tls
          hostPath: {path: /var/lib/voldrain/node-tls, type: DirectoryOrCreate}
        - name: configuration
          downwardAPI:
            items:
              - {path: node.toml, fieldRef: {fieldPath: "metadata.annotations['voldrain.io/configuration']"}}
        {{- include "voldrain.enrollmentVolume" . | nindent 8 }}
{{- end }}
