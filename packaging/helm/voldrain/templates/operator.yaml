{{- define "voldrain.operatorSettings" -}}
release: {{ .Release.Name }}
listen: "{{ .Values.listenAddress }}:7443"
hostNames: [{{ include "voldrain.operatorHost" . }}]
serverTlsDir: /private/server
{{- if not .Values.external.endpoints }}
cluster:
  clientTlsDir: /tls
  controllerHostNames: {{ include "voldrain.controllerHosts" . }}
  nodeSelector: {{ toJson .Values.storage.nodeSelector }}
  storeNodes: {{ include "voldrain.hasEtcd" . | empty | ternary (list .Values.controller.nodeName) .Values.controller.etcd.nodeNames | toJson }}
  failureDomainLabel: {{ .Values.storage.failureDomainLabel | quote }}
  machineApiVersion: {{ .Values.operator.machineApiVersion | default nil | toJson }}
  upgradeWaveSize: {{ .Values.storage.upgradeWaveSize }}
  guardTemplate:
    metadata:
      labels: {{- include "voldrain.labels" (list . "guard") | nindent 8 }}
      annotations:
        # Without it, the guard's disruption budget makes Cluster Autoscaler pass over the node.
        cluster-autoscaler.kubernetes.io/safe-to-evict: {{ .Values.storage.allowScaleDown | quote }}
    spec:
      {{- include "voldrain.podBasics" (list . "guard" true) | nindent 6 }}
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      # Karpenter does not wait for a pod that tolerates its NoSchedule taint. No scheduler places a guard.
      tolerations: [{operator: Exists, effect: NoExecute}]
      terminationGracePeriodSeconds: 1
      containers:
        - name: guard
          {{- include "voldrain.image" . | nindent 10 }}
          {{- include "voldrain.unprivileged" . | nindent 10 }}
          command: [voldrain-kubernetes, guard]
          resources:
            requests: {cpu: 1m, memory: 8Mi}
{{- end }}
{{- end }}

{{- define "voldrain.operatorClusterRules" -}}
- {apiGroups: [authentication.k8s.io], resources: [tokenreviews], verbs: [create]}
- {apiGroups: [""], resources: [namespaces], resourceNames: [kube-system], verbs: [get]}
- {apiGroups: [storage.k8s.io], resources: [csinodes, volumeattachments], verbs: [list]}
{{- if not .Values.external.endpoints }}
- {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
- apiGroups: [admissionregistration.k8s.io]
  resources: [validatingwebhookconfigurations]
  resourceNames: [{{ .Release.Name }}-guard]
  verbs: [patch]
{{- if .Values.operator.machineApiVersion }}
- {apiGroups: [cluster.x-k8s.io], resources: [machines], verbs: [list, watch, patch]}
{{- end }}
{{- end }}
{{- end }}

{{- define "voldrain.operatorRules" -}}
- {apiGroups: [""], resources: [secrets], verbs: [create]}
- {apiGroups: [""], resources: [secrets], resourceNames: [{{ .Release.Name }}-ca], verbs: [get]}
- {apiGroups: [""], resources: [configmaps], resourceNames: [{{ .Release.Name }}-ca], verbs: [create, patch]}
{{- if not .Values.external.endpoints }}
- {apiGroups: [""], resources: [pods], verbs: [get, list, watch, create, delete]}
- {apiGroups: [""], resources: [serviceaccounts], resourceNames: [{{ .Release.Name }}-guard], verbs: [get]}
- {apiGroups: [policy], resources: [poddisruptionbudgets], verbs: [list, watch, create, delete]}
- {apiGroups: [apps], resources: [controllerrevisions], verbs: [list]}
{{- end }}
{{- end }}

{{- $component := list . "operator" }}
{{- $settings := include "voldrain.operatorSettings" . | fromYaml | toPrettyJson }}
{{- $configuration := append $component (dict "settings.json" $settings "client.toml" (include "voldrain.clientConfiguration" .)) }}
{{ include "voldrain.serviceAccount" $component }}
---
{{ include "voldrain.role" (list . "operator" "ClusterRole" (include "voldrain.operatorClusterRules" .)) }}
---
{{ include "voldrain.role" (list . "operator" "Role" (include "voldrain.operatorRules" .)) }}
---
{{ include "voldrain.configuration" $configuration }}
---
apiVersion: v1
kind: Service
{{ include "voldrain.metadata" $component }}
spec:
  selector: {{- include "voldrain.labels" $component | nindent 4 }}
  ports:
    - {name: https, port: 7443}
---
apiVersion: apps/v1
kind: Deployment
{{ include "voldrain.metadata" $component }}
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
    spec:
      {{- include "voldrain.podBasics" (append $component .Values.hostNetwork) | nindent 6 }}
      priorityClassName: system-cluster-critical
      nodeSelector: {{ toJson .Values.operator.nodeSelector }}
      tolerations:
        # Some tools cordon every node first, and no drain finishes without the operator.
        - {key: node.kubernetes.io/unschedulable, operator: Exists}
        # It may thus start on a node that is about to lose power, and must not wait there for 5 minutes.
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 5}
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 5}
        {{- range .Values.operator.tolerations }}
        - {{ toJson . }}
        {{- end }}
      containers:
        - name: operator
          {{- include "voldrain.image" . | nindent 10 }}
          {{- include "voldrain.unprivileged" . | nindent 10 }}
          command: [voldrain-kubernetes, operator, --settings=/configuration/settings.json]
          env:
            - {name: VOLDRAIN_CONFIG, value: /configuration/client.toml}
          ports:
            - {name: https, containerPort: 7443}
          readinessProbe:
            tcpSocket: {port: https}
            periodSeconds: 1
          resources:
            requests: {cpu: 20m, memory: 128Mi}
          volumeMounts:
            - {name: private, mountPath: /private}
            - {name: tls, mountPath: /tls}
            - {name: configuration, mountPath: /configuration}
      volumes:
        - {name: private, emptyDir: {medium: Memory}}
        - name: tls
          {{- if .Values.external.endpoints }}
          secret: {secretName: {{ required "set external.operatorSecret" .Values.external.operatorSecret | quote }}}
          {{- else }}
          emptyDir: {medium: Memory}
          {{- end }}
        - {name: configuration, configMap: {name: {{ include "voldrain.configurationName" $configuration }}}}
{{- if not .Values.external.endpoints }}
---
{{ include "voldrain.serviceAccount" (list . "guard") }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingWebhookConfiguration
{{ include "voldrain.metadata" (list . "guard") }}
webhooks:
  - name: guard.voldrain.io
    admissionReviewVersions: [v1]
    sideEffects: NoneOnDryRun
    # Each guard's disruption budget blocks its eviction while the operator is down.
    failurePolicy: Ignore
    timeoutSeconds: 10
    # The operator adds caBundle.
    clientConfig:
      service: {name: {{ include "voldrain.name" $component }}, namespace: {{ .Release.Namespace }}, port: 7443, path: /v1/eviction}
    # An eviction does not carry its pod's labels.
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace }}}
    matchConditions:
      - {name: is-guard, expression: "request.name.startsWith('{{ .Release.Name }}-guard-')"}
    rules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/eviction], operations: [CREATE]}
{{- end }}
