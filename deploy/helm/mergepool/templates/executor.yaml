{{- define "mergepool.executorArgs" -}}
- --slots={{ .Values.executor.slots }}
- --spill-directory=/var/lib/mergepool
{{ include "mergepool.schedulerArgs" . }}
{{- end }}
{{- $executor := dict "root" . "role" "executor" "name" (printf "%s-executor" .Release.Name)
  "settings" .Values.executor "graceSeconds" 30 "args" (include "mergepool.executorArgs" .) }}
# The active scheduler creates and deletes the Pods of this template.
apiVersion: v1
kind: PodTemplate
metadata:
  name: {{ $executor.name }}
template: {{- include "mergepool.pod" $executor | nindent 2 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $executor.name }}
spec:
  # For Pods without a workload controller, Kubernetes accepts only an integer minAvailable.
  minAvailable: {{ max 0 (sub .Values.executor.minReplicas 1) }}
  selector:
    matchLabels: {{- include "mergepool.labels" $executor | nindent 6 }}
