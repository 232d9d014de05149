{{- if and .Values.backup.volume (not .Values.external.endpoints) }}
{{- $component := list . "backup" }}
{{- $configuration := append $component (dict "client.toml" (include "voldrain.clientConfiguration" .)) }}
{{ include "voldrain.serviceAccount" $component }}
---
{{ include "voldrain.configuration" $configuration }}
---
apiVersion: batch/v1
kind: CronJob
{{ include "voldrain.metadata" $component }}
spec:
  schedule: {{ .Values.backup.schedule | quote }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      activeDeadlineSeconds: 1800
      template:
        metadata:
          labels: {{- include "voldrain.labels" $component | nindent 12 }}
        spec:
          {{- include "voldrain.podBasics" (append $component .Values.hostNetwork) | nindent 10 }}
          automountServiceAccountToken: false
          restartPolicy: Never
          nodeSelector: {{ toJson .Values.operator.nodeSelector }}
          tolerations: {{ toJson .Values.operator.tolerations }}
          initContainers: {{- include "voldrain.credentialsContainer" (list . "voldrain.confinedRoot") | nindent 12 }}
          containers:
            - name: backup
              {{- include "voldrain.image" . | nindent 14 }}
              {{- include "voldrain.confinedRoot" . | nindent 14 }}
              # A lost store has no nodes, and its backups must not displace the good ones.
              command:
                - sh
                - -ec
                - >-
                  nodes=$(voldrain get nodes -o json);
                  [ "$nodes" != "[]" ] || { echo "the control store has no nodes" >&2; exit 1; };
                  voldrain backup store "/backups/voldrain-$(date -u +%Y%m%dT%H%M%SZ).backup";
                  ls /backups/voldrain-*.backup | head -n -{{ max 1 .Values.backup.retainedCount }} | while read -r file; do rm "$file"; done
              env:
                - {name: VOLDRAIN_CONFIG, value: /configuration/client.toml}
              volumeMounts:
                - {name: backups, mountPath: /backups}
                - {name: tls, mountPath: /tls, readOnly: true}
                - {name: configuration, mountPath: /configuration}
          volumes:
            - {{ merge (dict "name" "backups") .Values.backup.volume | toJson }}
            - {name: tls, emptyDir: {medium: Memory}}
            - {name: configuration, configMap: {name: {{ include "voldrain.configurationName" $configuration }}}}
            {{- include "voldrain.enrollmentVolume" . | nindent 12 }}
{{- end }}
