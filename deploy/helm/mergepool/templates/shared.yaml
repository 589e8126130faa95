# Gives every Pod of a StatefulSet its DNS name, which its peers need before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-pods
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: mergepool
  ports:
    - {name: status, port: 7900}
{{- range list .Release.Name (printf "%s-scheduler" .Release.Name) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ quote . }}
  annotations: {{ toJson $.Values.serviceAccountAnnotations }}
{{- end }}
