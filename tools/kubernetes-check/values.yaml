image: unused
tlsSecretName: mergepool-tls
blobServer:
  javaOptions: -Xmx768m -XX:ActiveProcessorCount=2
scheduler:
  javaOptions: -Xmx512m -XX:ActiveProcessorCount=2
  extraArgs: [--scale-down-delay-seconds=10]
storageNode:
  groups: {default: 2}
  cacheGiB: 1
  javaOptions: -Xmx2g -XX:ActiveProcessorCount=4
  extraArgs: [--enable-fault-injection, --max-backlog-rows=400000]
executor:
  minReplicas: 2
  maxReplicas: 20
  slots: 1
  javaOptions: -Xmx640m -XX:ActiveProcessorCount=1
