{{- $etcd := .Values.controller.etcd }}
{{- if and $etcd.nodeNames (not .Values.external.endpoints) }}
{{- if or $etcd.endpoints .Values.controller.nodeName }}
{{- fail "set only one of controller.nodeName, controller.etcd.nodeNames and controller.etcd.endpoints" }}
{{- end }}
{{- if not (and (has (len $etcd.nodeNames) (list 3 5)) (eq (len $etcd.nodeNames) (len (uniq $etcd.nodeNames)))) }}
{{- fail "controller.etcd.nodeNames must name three or five different nodes" }}
{{- end }}
{{- $component := list . "etcd" }}
{{- $name := include "voldrain.name" $component }}
{{- $hosts := include "voldrain.etcdHosts" . | fromJsonArray }}
{{- $members := list }}
{{- range $index, $host := $hosts }}
{{- $members = append $members (printf "member-%d=https://%s:7480" $index $host) }}
{{- end }}
{{ include "voldrain.serviceAccount" $component }}
---
# etcd admits every certificate that its CA signed, so this CA signs one and its key is discarded.
apiVersion: v1
kind: Secret
{{ include "voldrain.metadata" $component }}
  annotations: {helm.sh/resource-policy: keep}
data:
  {{- with lookup "v1" "Secret" .Release.Namespace $name }}
  {{- toYaml .data | nindent 2 }}
  {{- else }}
  {{- $authority := genCA "voldrain etcd CA" 10950 }}
  {{- $certificate := genSignedCert "etcd" (list "127.0.0.1") $hosts 10950 $authority }}
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $certificate.Cert }}
  tls.key: {{ b64enc $certificate.Key }}
  {{- end }}
---
apiVersion: v1
kind: Service
{{ include "voldrain.metadata" $component }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "voldrain.labels" $component | nindent 4 }}
  ports:
    - {name: client, port: 7479}
    - {name: peer, port: 7480}
---
# An evicted member stays pending until its node is uncordoned, so drains keep the quorum.
apiVersion: policy/v1
kind: PodDisruptionBudget
{{ include "voldrain.metadata" $component }}
spec:
  minAvailable: {{ add1 (div (len $hosts) 2) }}
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
{{- range $index, $host := $hosts }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $index }}
  labels: {{- include "voldrain.labels" $component | nindent 4 }}
spec:
  serviceName: {{ $name }}
  # An upgrade would restart all members together. Each takes the new template at its node's next drain.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
      voldrain.io/member: "{{ $index }}"
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
        voldrain.io/member: "{{ $index }}"
    spec:
      {{- include "voldrain.podBasics" (append $component $.Values.hostNetwork) | nindent 6 }}
      automountServiceAccountToken: false
      priorityClassName: system-cluster-critical
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchFields: [{key: metadata.name, operator: In, values: [{{ index $etcd.nodeNames $index | quote }}]}]
      tolerations: {{ append $.Values.controller.tolerations (dict "operator" "Exists" "effect" "NoExecute") | toJson }}
      containers:
        - name: etcd
          image: {{ $etcd.image }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          {{- include "voldrain.confinedRoot" $ | nindent 10 }}
          command:
            - etcd
            - --name=member-{{ $index }}
            - --data-dir=/data/member-{{ $index }}
            - --initial-cluster={{ join "," $members }}
            - --initial-cluster-state={{ $etcd.initialClusterState }}
            - --listen-peer-urls=https://{{ $.Values.listenAddress }}:7480
            - --initial-advertise-peer-urls=https://{{ $host }}:7480
            - --listen-client-urls=https://{{ $.Values.listenAddress }}:7479
            - --advertise-client-urls=https://{{ $host }}:7479
            - --listen-metrics-urls=http://{{ $.Values.listenAddress }}:7481
            - --snapshot-count=5000
            - --auto-compaction-retention=10m
            {{- range list "" "peer-" }}
            - --{{ . }}client-cert-auth
            - --{{ . }}trusted-ca-file=/tls/ca.crt
            - --{{ . }}cert-file=/tls/tls.crt
            - --{{ . }}key-file=/tls/tls.key
            {{- end }}
          ports:
            - {name: client, containerPort: 7479}
            - {name: peer, containerPort: 7480}
            - {name: metrics, containerPort: 7481}
          readinessProbe:
            httpGet: {path: /health, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson $.Values.controller.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tls, mountPath: /tls}
      volumes:
        - {name: data, hostPath: {path: {{ $etcd.dataDirectory | quote }}, type: DirectoryOrCreate}}
        - {name: tls, secret: {secretName: {{ $name }}}}
{{- end }}
{{- end }}
