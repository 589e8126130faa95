{{- define "mergepool.poolArgs" -}}
- --executor-pod-template={{ .Release.Name }}-executor
- --min-executors={{ .Values.executor.minReplicas }}
- --max-executors={{ .Values.executor.maxReplicas }}
- --slots-per-executor={{ .Values.executor.slots }}
{{ include "mergepool.storeArgs" . }}
{{- end }}
{{- $name := printf "%s-scheduler" .Release.Name }}
{{ include "mergepool.statefulSet" (dict "root" . "role" "scheduler" "name" $name
  "settings" .Values.scheduler "replicas" .Values.scheduler.replicas "graceSeconds" 30
  "args" (include "mergepool.poolArgs" .)) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, create, delete]}
  - {apiGroups: [""], resources: [podtemplates], resourceNames: [{{ .Release.Name }}-executor], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace | quote }}}
