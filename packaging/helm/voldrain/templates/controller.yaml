{{- define "voldrain.controllerConfiguration" -}}
tls_dir = "/tls"
data_dir = "/data"
api_listen = "{{ .Values.listenAddress }}:7400"
node_listen = "{{ .Values.listenAddress }}:7401"
{{- if include "voldrain.hasEtcd" . }}
{{- $endpoints := .Values.controller.etcd.endpoints }}
{{- range include "voldrain.etcdHosts" . | fromJsonArray }}
{{- $endpoints = append $endpoints (printf "https://%s:7479" .) }}
{{- end }}
store = "etcd"
etcd_endpoints = {{ toJson $endpoints }}
etcd_ca_file = "/etcd-tls/ca.crt"
etcd_cert_file = "/etcd-tls/tls.crt"
etcd_key_file = "/etcd-tls/tls.key"
{{- end }}
{{ .Values.controller.configuration }}
{{- end }}

{{- if not .Values.external.endpoints }}
{{- $component := list . "controller" }}
{{- $hasEtcd := include "voldrain.hasEtcd" . }}
{{ include "voldrain.serviceAccount" $component }}
---
apiVersion: v1
kind: Service
{{ include "voldrain.metadata" $component }}
    voldrain.io/job: voldrain-controller
spec:
  # Clients find the leader among the controllers.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "voldrain.labels" $component | nindent 4 }}
  ports:
    - {name: api, port: 7400}
    - {name: nodes, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
{{ include "voldrain.metadata" $component }}
spec:
  serviceName: {{ include "voldrain.name" $component }}
  replicas: {{ include "voldrain.controllerHosts" . | fromJsonArray | len }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
      annotations:
        # Not a ConfigMap, so that a pod keeps its own version until the upgrade reaches it.
        voldrain.io/configuration: {{ include "voldrain.controllerConfiguration" . | toJson }}
    spec:
      {{- include "voldrain.podBasics" (append $component .Values.hostNetwork) | nindent 6 }}
      automountServiceAccountToken: false
      priorityClassName: system-cluster-critical
      {{- if $hasEtcd }}
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "voldrain.labels" $component | nindent 18 }}
      {{- else }}
      # No scheduler is involved, so the pod returns at once to a node that is being drained, whose
      # retirement needs it.
      nodeName: {{ required "set controller.nodeName to the node that keeps the control store, or set controller.etcd" .Values.controller.nodeName | quote }}
      tolerations: [{operator: Exists}]
      {{- end }}
      initContainers: {{- include "voldrain.credentialsContainer" (list . "voldrain.confinedRoot") | nindent 8 }}
      containers:
        - name: controller
          {{- include "voldrain.image" . | nindent 10 }}
          {{- include "voldrain.confinedRoot" . | nindent 10 }}
          command: [voldrain, controller, run, --config-file=/configuration/controller.toml, --name=$(POD_NAME)]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: api, containerPort: 7400}
            - {name: nodes, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
          resources: {{ toJson .Values.controller.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- if $hasEtcd }}
            - {name: etcd-tls, mountPath: /etcd-tls}
            {{- end }}
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: configuration, mountPath: /configuration}
      volumes:
        # The store, or with etcd the file that reveals a restored copy of it.
        - name: data
          hostPath: {path: {{ .Values.controller.dataDirectory | quote }}, type: DirectoryOrCreate}
        {{- if $hasEtcd }}
        - name: etcd-tls
          {{- if .Values.controller.etcd.nodeNames }}
          secret: {secretName: {{ include "voldrain.name" (list . "etcd") }}}
          {{- else }}
          secret: {secretName: {{ required "set controller.etcd.secret" .Values.controller.etcd.secret | quote }}}
          {{- end }}
        {{- end }}
        # On the machine, so that a controller starts while the operator is down.
        - name: tls
          hostPath: {path: /var/lib/voldrain/controller-tls, type: DirectoryOrCreate}
        - name: configuration
          downwardAPI:
            items:
              - {path: controller.toml, fieldRef: {fieldPath: "metadata.annotations['voldrain.io/configuration']"}}
        {{- include "voldrain.enrollmentVolume" . | nindent 8 }}
{{- if $hasEtcd }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "voldrain.metadata" $component }}
spec:
  minAvailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
{{- end }}
{{- end }}
