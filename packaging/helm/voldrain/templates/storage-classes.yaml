apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.voldrain.io
spec:
  attachRequired: true
  fsGroupPolicy: File
  storageCapacity: true
{{- range .Values.storageClasses }}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ .name | quote }}
  annotations:
    storageclass.kubernetes.io/is-default-class: {{ .isDefault | default false | quote }}
provisioner: csi.voldrain.io
allowVolumeExpansion: true
reclaimPolicy: {{ .reclaimPolicy | default "Delete" }}
volumeBindingMode: {{ .volumeBindingMode | default "Immediate" }}
mountOptions: {{ .mountOptions | default list | toJson }}
parameters:
  {{- range $key, $value := .parameters }}
  {{ $key | quote }}: {{ include "voldrain.scalar" $value | quote }}
  {{- end }}
{{- end }}
{{- if .Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1" }}
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: voldrain
  annotations:
    snapshot.storage.kubernetes.io/is-default-class: {{ (.Values.snapshotClass).isDefault | default false | quote }}
driver: csi.voldrain.io
deletionPolicy: {{ (.Values.snapshotClass).deletionPolicy | default "Delete" }}
{{- end }}
