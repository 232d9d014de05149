{{- $component := list . "csi-node" }}
{{- $kubelet := .Values.hosts.kubeletDirectory }}
{{ include "voldrain.serviceAccount" $component }}
---
apiVersion: apps/v1
kind: DaemonSet
{{ include "voldrain.metadata" $component }}
spec:
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
  # The kernel carries the I/O, so a restart interrupts none.
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
    spec:
      {{- include "voldrain.podBasics" (list . "csi-node" true) | nindent 6 }}
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: {{ toJson .Values.hosts.nodeSelector }}
      tolerations: [{operator: Exists}]
      initContainers:
        - name: load-module
          {{- include "voldrain.image" . | nindent 10 }}
          command: [sh, -c, test -d /sys/module/nvme_tcp || modprobe nvme-tcp]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: modules, mountPath: /lib/modules, readOnly: true}
      containers:
        - name: driver
          {{- include "voldrain.image" . | nindent 10 }}
          command:
            - voldrain-kubernetes
            - node-plugin
            - --socket={{ $kubelet }}/plugins/csi.voldrain.io.sock
            - --registration-dir={{ $kubelet }}/plugins_registry
            - --state-dir=/state
            - --secret-lifetime={{ .Values.hosts.secretLifetime }}
            {{- with .Values.hosts.maxVolumes }}
            - --max-volumes={{ int . }}
            {{- end }}
            {{- if not .Values.hosts.authentication }}
            - --no-authentication
            {{- end }}
          env: {{- include "voldrain.enrollmentEnvironment" . | nindent 12 }}
            - {name: VOLDRAIN_NO_PEER_ROUTES, value: {{ not .Values.peerRoutes.hosts | quote }}}
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: kubelet, mountPath: {{ $kubelet | quote }}, mountPropagation: Bidirectional}
            - {name: devices, mountPath: /dev}
            - {name: state, mountPath: /state}
            - {name: enrollment, mountPath: /enrollment}
      volumes:
        - {name: kubelet, hostPath: {path: {{ $kubelet | quote }}, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: modules, hostPath: {path: /lib/modules}}
        - {name: state, hostPath: {path: /var/lib/voldrain/host, type: DirectoryOrCreate}}
        {{- include "voldrain.enrollmentVolume" . | nindent 8 }}
