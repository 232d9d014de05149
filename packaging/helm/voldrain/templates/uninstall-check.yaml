{{- $component := list . "uninstall-check" }}
apiVersion: batch/v1
kind: Job
{{ include "voldrain.metadata" $component }}
  annotations:
    helm.sh/hook: pre-delete
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
    spec:
      {{- include "voldrain.podBasics" (list . "operator" .Values.hostNetwork) | nindent 6 }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.operator.nodeSelector }}
      tolerations: {{ toJson .Values.operator.tolerations }}
      containers:
        - name: check
          {{- include "voldrain.image" . | nindent 10 }}
          {{- include "voldrain.unprivileged" . | nindent 10 }}
          command: [voldrain-kubernetes, check-uninstall, --settings=/configuration/settings.json, --config=/configuration/client.toml]
          volumeMounts:
            - {name: private, mountPath: /private}
            - {name: tls, mountPath: /tls}
            - {name: configuration, mountPath: /configuration}
      volumes:
        - {name: private, emptyDir: {medium: Memory}}
        - {name: tls, emptyDir: {medium: Memory}}
        - name: configuration
          configMap: {name: {{ include "voldrain.configurationName" (list . "operator" (include "voldrain.operatorFiles" . | fromJson)) }}}
