{{/* Templates that take a list expect the root context and the name of a component. */}}

{{- define "voldrain.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{- define "voldrain.labels" -}}
app.kubernetes.io/name: voldrain
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "voldrain.metadata" -}}
metadata:
  name: {{ include "voldrain.name" . }}
  labels: {{- include "voldrain.labels" . | nindent 4 }}
{{- end }}

{{- define "voldrain.serviceAccount" -}}
apiVersion: v1
kind: ServiceAccount
{{ include "voldrain.metadata" . }}
{{- end }}

{{/* Takes the root context, a component, Role or ClusterRole, and its rules as YAML. */}}
{{- define "voldrain.role" -}}
{{- $component := slice . 0 2 }}
{{- $kind := index . 2 -}}
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
{{ include "voldrain.metadata" $component }}
rules: {{- last . | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
{{ include "voldrain.metadata" $component }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ include "voldrain.name" $component }}}
subjects:
  - {kind: ServiceAccount, name: {{ include "voldrain.name" $component }}, namespace: {{ (first .).Release.Namespace }}}
{{- end }}

{{/* Helm reads every number of a values file as a float, and would print a large one with an exponent. */}}
{{- define "voldrain.scalar" -}}
{{ if kindIs "float64" . }}{{ toJson . }}{{ else }}{{ . }}{{ end }}
{{- end }}

{{- define "voldrain.image" -}}
image: {{ required "set image.repository to the image that packaging/build-image built" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion | include "voldrain.scalar" }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* Root without capabilities, for a container that owns a directory of the machine. */}}
{{- define "voldrain.confinedRoot" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "voldrain.unprivileged" -}}
{{ include "voldrain.confinedRoot" . }}
  runAsNonRoot: true
  runAsUser: 65532
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Takes the root context, a component, and whether the pod uses the machine's network. */}}
{{- define "voldrain.podBasics" -}}
serviceAccountName: {{ include "voldrain.name" (slice . 0 2) }}
hostNetwork: {{ last . }}
dnsPolicy: {{ ternary "ClusterFirstWithHostNet" "ClusterFirst" (last .) }}
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
{{- end }}

{{- define "voldrain.operatorHost" -}}
{{ .Release.Name }}-operator.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The DNS names of the members of the chart's own etcd, as JSON. */}}
{{- define "voldrain.etcdHosts" -}}
{{- $hosts := list }}
{{- $service := include "voldrain.name" (list . "etcd") }}
{{- range $index, $_ := .Values.controller.etcd.nodeNames }}
{{- $hosts = append $hosts (printf "%s-%d-0.%s.%s.svc" $service $index $service $.Release.Namespace) }}
{{- end }}
{{- toJson $hosts }}
{{- end }}

{{/* Empty for the embedded store. */}}
{{- define "voldrain.hasEtcd" -}}
{{ if or .Values.controller.etcd.endpoints .Values.controller.etcd.nodeNames }}true{{ end }}
{{- end }}

{{/* The DNS names of the controllers, as JSON. */}}
{{- define "voldrain.controllerHosts" -}}
{{- $hosts := list }}
{{- $service := include "voldrain.name" (list . "controller") }}
{{- range until (ternary 1 (int .Values.controller.etcd.controllerCount) (empty (include "voldrain.hasEtcd" .))) }}
{{- $hosts = append $hosts (printf "%s-%d.%s.%s.svc" $service . $service $.Release.Namespace) }}
{{- end }}
{{- toJson $hosts }}
{{- end }}

{{/* Takes the root context and a format for each DNS name. Returns JSON. */}}
{{- define "voldrain.controllerAddresses" -}}
{{- $addresses := list }}
{{- range include "voldrain.controllerHosts" (first .) | fromJsonArray }}
{{- $addresses = append $addresses (printf (last $) .) }}
{{- end }}
{{- toJson $addresses }}
{{- end }}

{{- define "voldrain.enrollmentEnvironment" -}}
- {name: VOLDRAIN_OPERATOR_URL, value: "https://{{ include "voldrain.operatorHost" . }}:7443"}
- {name: VOLDRAIN_ENROLLMENT_DIR, value: /enrollment}
{{- end }}

{{- define "voldrain.enrollmentVolume" -}}
- name: enrollment
  projected:
    sources:
      - serviceAccountToken: {path: token, audience: voldrain.io/operator, expirationSeconds: 3600}
      - configMap: {name: {{ .Release.Name }}-ca}
{{- end }}

{{/* A sidecar that keeps the volume tls current. Takes the root context and a security template. */}}
{{- define "voldrain.credentialsContainer" -}}
- name: credentials
  {{- include "voldrain.image" (first .) | nindent 2 }}
  {{- include (last .) . | nindent 2 }}
  restartPolicy: Always
  command: [voldrain-kubernetes, credentials, --tls-dir=/tls, --renewal-interval={{ (first .).Values.operator.certificateRenewalInterval }}]
  env: {{- include "voldrain.enrollmentEnvironment" (first .) | nindent 4 }}
  startupProbe:
    exec: {command: [test, -e, /tls/tls.crt]}
    periodSeconds: 1
    timeoutSeconds: 10
    failureThreshold: 3600
  resources:
    requests: {cpu: 1m, memory: 16Mi}
  volumeMounts:
    - {name: tls, mountPath: /tls}
    - {name: enrollment, mountPath: /enrollment}
{{- end }}

{{- define "voldrain.clientConfiguration" -}}
endpoints = {{ if .Values.external.endpoints }}{{ toJson .Values.external.endpoints }}{{ else }}{{ include "voldrain.controllerAddresses" (list . "https://%s:7400") }}{{ end }}
tls = { ca_file = "/tls/ca.crt", certificate_file = "/tls/tls.crt", key_file = "/tls/tls.key" }
{{- end }}

{{/* Takes the root context, a component, and its files by name. The name changes with the contents, so
that a changed file restarts the pods. */}}
{{- define "voldrain.configurationName" -}}
{{ include "voldrain.name" (slice . 0 2) }}-{{ last . | toJson | sha256sum | trunc 8 }}
{{- end }}

{{- define "voldrain.configuration" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "voldrain.configurationName" . }}
  labels: {{- include "voldrain.labels" (slice . 0 2) | nindent 4 }}
immutable: true
data: {{- last . | toYaml | nindent 2 }}
{{- end }}
