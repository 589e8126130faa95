{{- range $group, $replicas := .Values.storageNode.groups }}
{{- $args := list
  (printf "- --group=%s" $group)
  "- --postgres-port=5432"
  "- --shutdown-grace-seconds=110"
  "- --data-directory=/var/lib/mergepool"
  (printf "- --cache-bytes=%d" (mul $.Values.storageNode.cacheGiB 1073741824))
  (include "mergepool.storeArgs" $)
  (include "mergepool.schedulerArgs" $) }}
{{- $nodes := dict "root" $ "role" "storage-node" "name" (printf "%s-node-%s" $.Release.Name $group)
  "subdomain" (include "mergepool.groupSubdomain" (dict "root" $ "group" $group))
  "settings" $.Values.storageNode "replicas" $replicas "graceSeconds" 120 "args" (join "\n" $args) }}
---
{{ include "mergepool.statefulSet" $nodes }}
---
# Clients of the group connect here.
apiVersion: v1
kind: Service
metadata:
  name: {{ $nodes.name | quote }}
spec:
  selector: {{- include "mergepool.labels" $nodes | nindent 4 }}
  ports:
    - {name: flight-sql, port: 7000}
    - {name: postgres, port: 5432}
{{- end }}
