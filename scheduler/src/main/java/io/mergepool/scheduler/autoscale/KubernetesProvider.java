package io.mergepool.scheduler.autoscale;

import io.fabric8.kubernetes.api.model.OwnerReferenceBuilder;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodBuilder;
import io.fabric8.kubernetes.api.model.PodTemplate;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each executor as a Pod of a PodTemplate in the client's namespace. A ReplicaSet would choose which Pods to
 * remove; here the scheduler chooses and drains them. The template must pass the Pod's name as the executor's name.
 */
public final class KubernetesProvider implements ExecutorProvider {
    private static final Logger LOGGER = LoggerFactory.getLogger(KubernetesProvider.class);
    private static final String TEMPLATE_LABEL = "mergepool.io/pod-template";
    private static final String REVISION_LABEL = "mergepool.io/pod-template-revision";

    private final KubernetesClient client = new KubernetesClientBuilder().build();
    private final String templateName;
    private final PodPlanner planner = new PodPlanner();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("executor-provider").daemon().factory());
    private final AtomicBoolean isReconciling = new AtomicBoolean();

    /** Connects with the Pod's service account, or with the file that KUBECONFIG names. */
    public KubernetesProvider(String templateName) {
        this.templateName = templateName;
    }

    @Override
    public void startMissingExecutors(int desiredCount, Set<String> activeNames, Set<String> drainingNames) {
        if (isReconciling.compareAndSet(false, true)) {
            thread.execute(() -> {
                try {
                    if (planner.isPassDue(desiredCount != activeNames.size(), System.nanoTime())) {
                        reconcilePods(desiredCount, activeNames, drainingNames);
                    }
                } catch (RuntimeException error) {
                    LOGGER.error("Cannot reconcile Pods: podTemplate={}, cause={}", templateName, error.toString());
                } finally {
                    isReconciling.set(false);
                }
            });
        }
    }

    @Override
    public void resetDisconnectionTimes() {
        thread.execute(planner::resetDisconnectionTimes);
    }

    @Override
    public boolean isExternal() {
        return false;
    }

    @Override
    public void close() {
        thread.shutdownNow();
        client.close();
    }

    private void reconcilePods(int desiredCount, Set<String> activeNames, Set<String> drainingNames) {
        PodTemplate template = client.v1().podTemplates().withName(templateName).require();
        String revision =
                template.getMetadata().getUid() + "." + template.getMetadata().getGeneration();
        // A list without a resourceVersion is current, so it includes every Pod that an earlier pass created.
        List<PodPlanner.PodState> pods =
                client.pods().withLabel(TEMPLATE_LABEL, templateName).list().getItems().stream()
                        .filter(pod -> !pod.isMarkedForDeletion())
                        .map(pod -> new PodPlanner.PodState(
                                pod.getMetadata().getName(),
                                pod.getStatus().getPhase(),
                                revision.equals(pod.getMetadata().getLabels().get(REVISION_LABEL))))
                        .toList();
        PodPlanner.Plan plan = planner.planChanges(pods, desiredCount, activeNames, drainingNames, System.nanoTime());
        for (String podName : plan.deletedPodNames()) {
            client.pods().withName(podName).delete();
            LOGGER.info("Deleted Pod {}", podName);
        }
        for (int index = 0; index < plan.createdPodCount(); index++) {
            Pod pod = client.pods().resource(buildPod(template, revision)).create();
            LOGGER.info("Created Pod {}", pod.getMetadata().getName());
        }
    }

    private Pod buildPod(PodTemplate template, String revision) {
        return new PodBuilder()
                .withNewMetadataLike(template.getTemplate().getMetadata())
                .withGenerateName(templateName + "-")
                .addToLabels(TEMPLATE_LABEL, templateName)
                .addToLabels(REVISION_LABEL, revision)
                // Deleting the template, as 'helm uninstall' does, then deletes its Pods.
                .addToOwnerReferences(new OwnerReferenceBuilder()
                        .withApiVersion(template.getApiVersion())
                        .withKind(template.getKind())
                        .withName(templateName)
                        .withUid(template.getMetadata().getUid())
                        // 'kubectl drain' refuses to evict a Pod that has no controller.
                        .withController(true)
                        .build())
                .endMetadata()
                .withNewSpecLike(template.getTemplate().getSpec())
                // A drained executor exits, and must not be started again.
                .withRestartPolicy("Never")
                .endSpec()
                .build();
    }
}
