{{- define "voldrain.operatorSettings" -}}
release: {{ .Release.Name }}
listen: "{{ .Values.listenAddress }}:7443"
hostNames: [{{ include "voldrain.operatorHost" . }}]
serverTlsDir: /private/server
hostAuthentication: {{ not (not .Values.hosts.authentication) }}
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
- {apiGroups: [storage.k8s.io], resources: [volumeattachments/status], verbs: [patch]}
{{- if not .Values.external.endpoints }}
- {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
- apiGroups: [admissionregistration.k8s.io]
  resources: [mutatingwebhookconfigurations]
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

{{/* The contents of the operator's ConfigMap, as JSON. */}}
{{- define "voldrain.operatorFiles" -}}
{{- $settings := include "voldrain.operatorSettings" . | fromYaml | toPrettyJson }}
{{- dict "settings.json" $settings "client.toml" (include "voldrain.clientConfiguration" .) | toJson }}
{{- end }}

{{- $component := list . "operator" }}
{{- $configuration := append $component (include "voldrain.operatorFiles" . | fromJson) }}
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
  # Recreate would wait for a terminating pod on a node that is down. Two operators may overlap.
  strategy:
    type: RollingUpdate
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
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
# Mutating, so that it runs before the policy below and can annotate the evictions that it allows.
kind: MutatingWebhookConfiguration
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
      - name: is-guard-or-control-plane
        expression: "['guard', 'controller', 'etcd'].exists(component, request.name.startsWith('{{ .Release.Name }}-' + component + '-'))"
    rules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/eviction], operations: [CREATE]}
---
# The API server ignores the budget of a pod that is pending or has exited, so this policy enforces it.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
{{ include "voldrain.metadata" (list . "guard") }}
spec:
  # An API server that has not yet listed the budgets must not abort the drains.
  failurePolicy: Ignore
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace }}}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/eviction], operations: [CREATE]}
  validations:
    - expression: >-
        params.metadata.name != request.name
        || has(params.status.currentHealthy) && params.status.currentHealthy > 0
        || has(object.metadata.annotations) && 'voldrain.io/reviewed' in object.metadata.annotations
      reason: Forbidden
      message: voldrain's operator does not answer, and the node's guard pod is not ready; repeat the drain once the operator runs
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
{{ include "voldrain.metadata" (list . "guard") }}
spec:
  policyName: {{ include "voldrain.name" (list . "guard") }}
  validationActions: [Deny]
  paramRef:
    namespace: {{ .Release.Namespace }}
    selector:
      matchLabels: {{- include "voldrain.labels" (list . "guard") | nindent 8 }}
    parameterNotFoundAction: Allow
{{- end }}
