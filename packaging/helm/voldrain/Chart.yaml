apiVersion: v2
name: voldrain
description: Replicated block volumes whose storage nodes can be drained and rebooted without applications noticing
type: application
version: 0.5.0
appVersion: 0.5.0
# The node's name in a pod's token, and sidecar containers.
kubeVersion: ">=1.33.0-0"
