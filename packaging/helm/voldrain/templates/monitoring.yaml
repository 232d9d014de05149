{{/* Takes the root context, a component, and its endpoint as YAML. */}}
{{- define "voldrain.serviceMonitor" -}}
{{- $component := slice . 0 2 -}}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
{{ include "voldrain.metadata" $component }}
    {{- with (first .).Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  jobLabel: voldrain.io/job
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
  endpoints:
    - {{- last . | nindent 6 }}
    {{- if and (first .).Values.monitoring.volumeMetrics (eq (index . 1) "controller") }}
    - {{- last . | nindent 6 }}
      path: /metrics/volumes
      # Keeps the claim's namespace.
      honorLabels: true
    {{- end }}
{{- end }}

{{- define "voldrain.controllerEndpoint" -}}
{{- $secret := .Values.monitoring.controllerSecret | quote -}}
port: api
scheme: https
tlsConfig:
  serverName: {{ include "voldrain.controllerHosts" . | fromJsonArray | first }}
  ca: {secret: {name: {{ $secret }}, key: ca.crt}}
  cert: {secret: {name: {{ $secret }}, key: tls.crt}}
  keySecret: {name: {{ $secret }}, key: tls.key}
{{- end }}

{{- if and .Values.monitoring.serviceMonitors (not .Values.external.endpoints) }}
{{- $component := list . "storage" }}
apiVersion: v1
kind: Service
{{ include "voldrain.metadata" $component }}
    voldrain.io/job: voldrain-node
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "voldrain.labels" $component | nindent 4 }}
  ports:
    - {name: metrics, port: 7423}
---
{{ include "voldrain.serviceMonitor" (append $component "port: metrics") }}
{{- if .Values.monitoring.controllerSecret }}
---
{{ include "voldrain.serviceMonitor" (list . "controller" (include "voldrain.controllerEndpoint" .)) }}
{{- end }}
{{- end }}
