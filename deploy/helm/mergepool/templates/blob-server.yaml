{{- define "mergepool.blobServerArgs" -}}
- --data-directory=/var/lib/mergepool/blob
- {{ printf "--bucket=%s" .Values.store.bucket | quote }}
{{- range until (int .Values.blobServer.replicas) }}
- --peer={{ $.Release.Name }}-blob-{{ . }}={{ $.Release.Name }}-blob-{{ . }}.{{ include "mergepool.domain" $ }}:7001
{{- end }}
{{- end }}
{{- if .Values.blobServer.replicas }}
{{ include "mergepool.statefulSet" (dict "root" . "role" "blob-server" "name" (printf "%s-blob" .Release.Name)
  "settings" .Values.blobServer "replicas" .Values.blobServer.replicas "graceSeconds" 30
  "args" (include "mergepool.blobServerArgs" .)) }}
{{- end }}
