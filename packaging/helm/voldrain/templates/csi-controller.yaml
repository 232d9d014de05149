{{- define "voldrain.sidecarClusterRules" -}}
- {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
- {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
- {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
- {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
- {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
- {apiGroups: [storage.k8s.io], resources: [storageclasses, csinodes, volumeattributesclasses], verbs: [get, list, watch]}
- {apiGroups: [storage.k8s.io], resources: [volumeattachments], verbs: [get, list, watch, patch]}
- {apiGroups: [storage.k8s.io], resources: [volumeattachments/status], verbs: [patch]}
- {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotclasses], verbs: [get, list, watch]}
- {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshots, volumesnapshotcontents], verbs: [get, list, watch, update, patch]}
- {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents/status], verbs: [update, patch]}
{{- end }}

{{- define "voldrain.sidecarRules" -}}
- {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, list, watch, create, update, delete]}
- {apiGroups: [storage.k8s.io], resources: [csistoragecapacities], verbs: [get, list, watch, create, update, patch, delete]}
- {apiGroups: [""], resources: [pods], verbs: [get]}
- {apiGroups: [apps], resources: [replicasets], verbs: [get]}
{{- end }}

{{- $component := list . "csi-controller" }}
{{- $configuration := append $component (dict "client.toml" (include "voldrain.clientConfiguration" .)) }}
{{- $sidecarArguments := dict
  "provisioner" (list "--default-fstype=ext4" "--extra-create-metadata" "--enable-capacity" "--capacity-ownerref-level=2" "--capacity-for-immediate-binding")
  "attacher" (list "--default-fstype=ext4" "--worker-threads=100")
  "resizer" (list "--handle-volume-inuse-error=false") }}
{{- if .Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1" }}
{{- $_ := set $sidecarArguments "snapshotter" list }}
{{- end }}
{{ include "voldrain.serviceAccount" $component }}
---
{{ include "voldrain.role" (list . "csi-controller" "ClusterRole" (include "voldrain.sidecarClusterRules" .)) }}
---
{{ include "voldrain.role" (list . "csi-controller" "Role" (include "voldrain.sidecarRules" .)) }}
---
{{ include "voldrain.configuration" $configuration }}
---
apiVersion: apps/v1
kind: Deployment
{{ include "voldrain.metadata" $component }}
spec:
  replicas: {{ int .Values.csiController.replicaCount }}
  selector:
    matchLabels: {{- include "voldrain.labels" $component | nindent 6 }}
  template:
    metadata:
      labels: {{- include "voldrain.labels" $component | nindent 8 }}
    spec:
      {{- include "voldrain.podBasics" (append $component .Values.hostNetwork) | nindent 6 }}
      priorityClassName: system-cluster-critical
      nodeSelector: {{ .Values.csiController.nodeSelector | default .Values.operator.nodeSelector | toJson }}
      tolerations: {{ .Values.csiController.tolerations | default .Values.operator.tolerations | toJson }}
      # Unlike an anti-affinity, this also schedules every pod if only one node is eligible.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels: {{- include "voldrain.labels" $component | nindent 14 }}
      {{- if not .Values.external.endpoints }}
      initContainers: {{- include "voldrain.credentialsContainer" (list . "voldrain.unprivileged") | nindent 8 }}
      {{- end }}
      containers:
        - name: driver
          {{- include "voldrain.image" . | nindent 10 }}
          {{- include "voldrain.unprivileged" . | nindent 10 }}
          command:
            - voldrain-kubernetes
            - controller-plugin
            - --socket=/socket/csi.sock
            - --config=/configuration/client.toml
            {{- if not .Values.hosts.authentication }}
            - --allow-unauthenticated-hosts
            {{- end }}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
          volumeMounts:
            - {name: socket, mountPath: /socket}
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: configuration, mountPath: /configuration}
        {{- range $name, $arguments := $sidecarArguments }}
        - name: {{ $name }}
          image: {{ get $.Values.sidecars $name }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          {{- include "voldrain.unprivileged" $ | nindent 10 }}
          args: {{ concat (list "--csi-address=/socket/csi.sock" "--leader-election" "--timeout=60s" "--retry-interval-max=30s" "--kube-api-qps=200" "--kube-api-burst=400") $arguments | toJson }}
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: socket, mountPath: /socket}
        {{- end }}
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: configuration, configMap: {name: {{ include "voldrain.configurationName" $configuration }}}}
        {{- if .Values.external.endpoints }}
        - {name: tls, secret: {secretName: {{ required "set external.driverSecret" .Values.external.driverSecret | quote }}}}
        {{- else }}
        - {name: tls, emptyDir: {medium: Memory}}
        {{- include "voldrain.enrollmentVolume" . | nindent 8 }}
        {{- end }}
