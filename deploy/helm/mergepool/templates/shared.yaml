{{- range $group, $_ := .Values.storageNode.subdomains }}
{{- if not (hasKey $.Values.storageNode.groups $group) }}
{{- fail (printf "storageNode.subdomains names the group %q, which storageNode.groups lacks" $group) }}
{{- end }}
{{- end }}
{{- $podCounts := dict "pods" (add .Values.blobServer.replicas .Values.scheduler.replicas) }}
{{- range $group, $replicas := .Values.storageNode.groups }}
{{- $subdomain := include "mergepool.groupSubdomain" (dict "root" $ "group" $group) }}
{{- $_ := set $podCounts $subdomain (add (get $podCounts $subdomain) $replicas) }}
{{- end }}
{{- range $subdomain, $podCount := $podCounts }}
{{- $name := printf "%s-%s" $.Release.Name $subdomain }}
{{- include "mergepool.checkName" $name }}
{{- if gt $podCount 1000 }}
{{- fail (printf "The subdomain %q has %d Pods, but a Service's Endpoints hold only 1000. Assign groups to other subdomains in storageNode.subdomains" $subdomain $podCount) }}
{{- end }}
---
# Gives each Pod its DNS name, which its peers need before it is ready. StatefulSets share it, so that one wildcard
# certificate covers them.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{ include "mergepool.subdomainLabel" $subdomain }}
  ports:
    - {name: status, port: 7900}
{{- end }}
{{- range list .Release.Name (printf "%s-scheduler" .Release.Name) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ quote . }}
  annotations: {{ toJson $.Values.serviceAccountAnnotations }}
{{- end }}
