# Required: an image built from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# A Secret with the keys secrets.json and executor-secrets.json; see docs/kubernetes.md.
secretName: mergepool-secrets
# A Secret with the keys tls.crt, tls.key (PKCS#8) and ca.crt. Required unless allowPlaintext is true.
tlsSecretName: ""
allowPlaintext: false

# For every service account, such as eks.amazonaws.com/role-arn.
serviceAccountAnnotations: {}

# The availability zones (topology.kubernetes.io/zone) over which Pods are spread. Blob servers stay Pending if there
# are fewer. Set 1 for a cluster in one zone or without that label.
zoneCount: 3

store:
  bucket: mergepool
  region: us-east-1
  # With blobServer.replicas=0: the URLs of an S3-compatible store, or none for Amazon S3.
  endpoints: []
  # For a bucket policy that requires SSE-KMS headers: the ARN of the key.
  kmsKeyId: ""

# Each role also takes extraArgs (flags of docs/configuration.md), nodeSelector and tolerations.
blobServer:
  # Fixed at installation.
  replicas: 3
  storage: 500Gi
  storageClassName: ""
  javaOptions: -Xms1g -Xmx1g -XX:+AlwaysPreTouch
  resources:
    requests: {cpu: "2", memory: 3Gi}
    limits: {memory: 3Gi}

scheduler:
  replicas: 2
  javaOptions: -Xmx1400m
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}

storageNode:
  # The node count of each node group.
  groups:
    default: 3
  # A group's Pods are named POD.RELEASE-SUBDOMAIN.NAMESPACE.svc. A subdomain holds up to 1,000 Pods, and that of
  # the groups not listed here is "pods". It cannot change while the group exists.
  subdomains: {}
  cacheGiB: 100
  javaOptions: -Xms10g -Xmx10g -XX:+AlwaysPreTouch -XX:MaxDirectMemorySize=2g
  resources:
    requests: {cpu: "4", memory: 16Gi, ephemeral-storage: 110Gi}
    limits: {memory: 16Gi}

executor:
  minReplicas: 2
  maxReplicas: 100
  slots: 4
  javaOptions: -Xmx4096m
  resources:
    requests: {cpu: "4", memory: 6Gi}
    limits: {memory: 6Gi}
