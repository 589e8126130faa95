# Executors on Kubernetes

Problem: the pool was elastic only on the scheduler's machine.

| Option | Verdict |
|---|---|
| Scale a Deployment | The ReplicaSet chooses the victims, the deletion cost annotation is best effort, and it restarts an executor that has drained. Not built |
| Scale a StatefulSet | Removes only the highest ordinal, however busy. Not built |
| The scheduler creates Pods from a PodTemplate | Chosen. It drains by load and deletes by name. The price is our own rolling update, and a disruption budget that can only state `minAvailable` |

The provider lists the Pods on each pass instead of watching them. An informer's cache can lack a Pod that was just created, so a
pass could create it twice. A pass runs every second while the pool changes size, and otherwise every five.

The first run of `tools/kubernetes-check` grew the pool to 20 in 9 s and failed on its own condition: it took the largest pool size
before the sale, which was 4 after the preload's merges. It now takes the last sample before the sale.

The second run, while builds kept the machine's 20 CPUs at a load average of 37, needed 39 s and failed. The third, at `7840d86` with
those CPUs free, needed 13 s and passed. Starting 18 JVMs on one machine takes most of that time.

## DNS names beyond 1,000 Pods

One headless Service selected every Pod. Kubernetes truncates a Service's Endpoints at 1,000, so a DNS server that reads them instead of
EndpointSlices would omit the other names.

| Option | Verdict |
|---|---|
| A Service for each StatefulSet | A wildcard covers one label, so a region's certificate would need 375 of them. `serviceName` is immutable, so every installation would have to delete its StatefulSets. Not built |
| Hash the groups over several Services | The same migration, and again whenever their number changes. Not built |
| Named subdomains, and a refusal above 1,000 | Chosen. Smaller installations keep their names and certificates, and 3,000 nodes need four wildcards |

The first Service keeps its selector: a new label would remove the names of the running Pods during a rolling upgrade. So the Pods that it must
not select get another `app.kubernetes.io/name`.

## A tenant in several groups

The scheduler kept one policy per tenant, that of the latest change in any group, so a pause in one group stopped the others. Copying
the policy back to every group's catalog would have made the scheduler write durable state. The unit of fairness is now a tenant
in one group, so each group's `tenant list` is true. A tenant's weights therefore add up over its groups.
