{{/* mergepool.labels, .pod and .statefulSet take a dict of root, role, name (of the workload), settings (the role's values)
and, optionally, subdomain. */}}

{{/* The label by which a subdomain's headless Service selects its Pods. Takes the subdomain. */}}
{{- define "mergepool.subdomainLabel" -}}
app.kubernetes.io/name: mergepool{{ if ne . "pods" }}-{{ . }}{{ end }}
{{- end }}

{{/* Takes a dict of root and group. */}}
{{- define "mergepool.groupSubdomain" -}}
{{ get .root.Values.storageNode.subdomains .group | default "pods" }}
{{- end }}

{{/* Takes a name. Kubernetes appends 11 characters to that of a StatefulSet, for a label of at most 63. */}}
{{- define "mergepool.checkName" -}}
{{- if not (regexMatch "^[a-z][-a-z0-9]{0,50}[a-z0-9]$" .) }}
{{- fail (printf "The name %q must have at most 52 characters of a-z, 0-9 and '-', start with a letter and not end with '-'. Change the name of the release, the group or the subdomain" .) }}
{{- end }}
{{- end }}

{{- define "mergepool.labels" -}}
{{/* Executors have no DNS names, and no subdomain's label has a dot. */ -}}
{{ if eq .role "executor" }}app.kubernetes.io/name: mergepool.executor
{{- else }}{{ include "mergepool.subdomainLabel" (.subdomain | default "pods") }}{{ end }}
app.kubernetes.io/instance: {{ .name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "mergepool.storeArgs" -}}
- {{ printf "--bucket=%s" .Values.store.bucket | quote }}
- {{ printf "--store-region=%s" .Values.store.region | quote }}
{{- with .Values.store.kmsKeyId }}
{{- if $.Values.blobServer.replicas }}
{{- fail "store.kmsKeyId needs blobServer.replicas=0" }}
{{- end }}
- {{ printf "--store-kms-key-id=%s" . | quote }}
{{- end }}
{{- if and .Values.store.endpoints .Values.blobServer.replicas }}
{{- fail "store.endpoints needs blobServer.replicas=0" }}
{{- end }}
{{- range .Values.store.endpoints }}
- {{ printf "--store-endpoint=%s" . | quote }}
{{- end }}
{{- range until (int .Values.blobServer.replicas) }}
- --store-endpoint=http{{ if $.Values.tlsSecretName }}s{{ end }}://{{ $.Release.Name }}-blob-{{ . }}.{{ include "mergepool.domain" $ }}:7000
{{- end }}
{{- end }}

{{- define "mergepool.schedulerArgs" -}}
{{- range until (int .Values.scheduler.replicas) }}
- --scheduler={{ $.Release.Name }}-scheduler-{{ . }}.{{ include "mergepool.domain" $ }}:7000
{{- end }}
{{- end }}

{{/* The domain of the blob servers and schedulers. Takes the root. */}}
{{- define "mergepool.domain" -}}
{{ .Release.Name }}-pods.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Also takes args (a YAML list) and graceSeconds. */}}
{{- define "mergepool.pod" -}}
{{- $values := .root.Values -}}
metadata:
  labels: {{- include "mergepool.labels" . | nindent 4 }}
  {{- if eq .role "executor" }}
  # Without this, the Cluster Autoscaler never removes the machine of a Pod that has an emptyDir or no workload controller.
  annotations: {cluster-autoscaler.kubernetes.io/safe-to-evict: "true"}
  {{- end }}
spec:
  serviceAccountName: {{ .root.Release.Name }}{{ if eq .role "scheduler" }}-scheduler{{ end }}
  automountServiceAccountToken: {{ eq .role "scheduler" }}
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ .graceSeconds }}
  imagePullSecrets: {{ toJson $values.imagePullSecrets }}
  nodeSelector: {{ toJson (.settings.nodeSelector | default dict) }}
  tolerations: {{ toJson (.settings.tolerations | default list) }}
  securityContext:
    runAsNonRoot: true
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  topologySpreadConstraints:
    {{- $domainCounts := dict "kubernetes.io/hostname" .replicas }}
    {{- if gt (int $values.zoneCount) 1 }}
    {{- $_ := set $domainCounts "topology.kubernetes.io/zone" $values.zoneCount }}
    {{- end }}
    {{- range $topologyKey, $domainCount := $domainCounts }}
    - maxSkew: 1
      topologyKey: {{ $topologyKey }}
      {{- if eq $.role "blob-server" }}
      whenUnsatisfiable: DoNotSchedule
      # Without this, the skew counts only the domains that exist, so one of them could hold every server.
      minDomains: {{ $domainCount }}
      {{- else }}
      whenUnsatisfiable: ScheduleAnyway
      {{- end }}
      labelSelector:
        matchLabels: {{- include "mergepool.labels" $ | nindent 10 }}
    {{- end }}
  containers:
    - name: {{ .role }}
      image: {{ required "Set image to an image built from deploy/Dockerfile" $values.image | quote }}
      command: [/opt/mergepool/bin/mergepool, {{ .role }}]
      args:
        - --name=$(POD_NAME)
        - --host=0.0.0.0
        - --status-port=7900
        - --secrets-file=/etc/mergepool/secrets/secrets.json
        {{- if ne .role "executor" }}
        - --port=7000
        - --advertised-host=$(POD_NAME).{{ .root.Release.Name }}-{{ .subdomain | default "pods" }}.{{ .root.Release.Namespace }}.svc
        {{- end }}
        {{- if $values.tlsSecretName }}
        - --tls-certificate=/etc/mergepool/tls/tls.crt
        - --tls-key=/etc/mergepool/tls/tls.key
        - --tls-ca=/etc/mergepool/tls/ca.crt
        {{- else if $values.allowPlaintext }}
        - --allow-plaintext
        {{- else }}
        {{- fail "Set tlsSecretName, or allowPlaintext=true on a trusted network" }}
        {{- end }}
        {{- range concat (fromYamlArray .args) (.settings.extraArgs | default list) }}
        - {{ quote . }}
        {{- end }}
      env:
        - name: POD_NAME
          valueFrom: {fieldRef: {fieldPath: metadata.name}}
        # A replaced Pod keeps its name and changes its address, so the JVM must not cache the old one for 30 s.
        - name: MERGEPOOL_JAVA_OPTIONS
          value: {{ printf "-Dsun.net.inetaddr.ttl=1 %s" .settings.javaOptions | quote }}
      ports:
        - {name: status, containerPort: 7900}
      readinessProbe:
        httpGet: {path: /health, port: 7900, scheme: {{ if $values.tlsSecretName }}HTTPS{{ else }}HTTP{{ end }}}
        periodSeconds: 2
        timeoutSeconds: 2
      # /health also fails while the store is down, which a restart would not repair.
      startupProbe: {tcpSocket: {port: 7900}, periodSeconds: 2, failureThreshold: 150}
      livenessProbe:
        httpGet: {path: /metrics, port: 7900, scheme: {{ if $values.tlsSecretName }}HTTPS{{ else }}HTTP{{ end }}}
        periodSeconds: 10
        timeoutSeconds: 5
        failureThreshold: 6
      resources: {{ toJson .settings.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: data, mountPath: /var/lib/mergepool}
        - {name: secrets, mountPath: /etc/mergepool/secrets, readOnly: true}
        {{- if $values.tlsSecretName }}
        - {name: tls, mountPath: /etc/mergepool/tls, readOnly: true}
        {{- end }}
  volumes:
    {{- if ne .role "blob-server" }}
    - {name: data, emptyDir: {}}
    {{- end }}
    - name: secrets
      secret:
        secretName: {{ $values.secretName | quote }}
        defaultMode: 0440
        items:
          - {key: {{ if eq .role "executor" }}executor-{{ end }}secrets.json, path: secrets.json}
    {{- if $values.tlsSecretName }}
    - {name: tls, secret: {secretName: {{ $values.tlsSecretName | quote }}, defaultMode: 0440}}
    {{- end }}
{{- end }}

{{/* A StatefulSet and its disruption budget. Takes the values of mergepool.pod, and replicas. */}}
{{- define "mergepool.statefulSet" -}}
{{- include "mergepool.checkName" .name -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name | quote }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "mergepool.labels" . | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name | quote }}
  labels: {{- include "mergepool.labels" . | nindent 4 }}
spec:
  serviceName: {{ .root.Release.Name }}-{{ .subdomain | default "pods" }}
  replicas: {{ .replicas }}
  # A blob server is ready only once the others run. Updates still replace one Pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "mergepool.labels" . | nindent 6 }}
  template: {{- include "mergepool.pod" . | nindent 4 }}
  {{- if eq .role "blob-server" }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .settings.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ .settings.storage | quote }}}}
  {{- end }}
{{- end }}
