package io.mergepool.node.membership;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupCatalogOrBuilder;
import io.mergepool.protocol.GroupMember;
import io.mergepool.protocol.LinkReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The pairs of members of which at least one has reported that it cannot reach the other. Immutable. */
public final class BrokenLinks {
    private final List<GroupMember> members;
    /** From the reporting node's id to the unreachable node's id. */
    private final ImmutableSetMultimap<String, String> reports;

    private final Set<String> isolatedNodeIds;

    public BrokenLinks(GroupCatalogOrBuilder catalog) {
        isolatedNodeIds = ImmutableSet.copyOf(catalog.getIsolatedNodeIdsList());
        members = List.copyOf(catalog.getMembersList());
        Set<String> memberIds = members.stream().map(GroupMember::getNodeId).collect(Collectors.toSet());
        reports = catalog.getLinkReportsList().stream()
                .filter(report -> memberIds.contains(report.getNodeId()))
                .collect(ImmutableSetMultimap.flatteningToImmutableSetMultimap(
                        LinkReport::getNodeId,
                        report -> report.getUnreachableNodeIdsList().stream().filter(memberIds::contains)));
    }

    /** Replaces the report of {@code nodeId}, and drops what other reports say about former members. */
    static void replaceReport(GroupCatalog.Builder catalog, String nodeId, Set<String> unreachableNodeIds) {
        BrokenLinks links = new BrokenLinks(catalog);
        catalog.clearLinkReports();
        for (GroupMember member : links.members) {
            String reporterId = member.getNodeId();
            Set<String> nodeIds = reporterId.equals(nodeId) ? unreachableNodeIds : links.getReport(reporterId);
            if (!nodeIds.isEmpty()) {
                catalog.addLinkReportsBuilder()
                        .setNodeId(reporterId)
                        .addAllUnreachableNodeIds(nodeIds.stream().sorted().toList());
            }
        }
    }

    /** Returns the members that {@code nodeId} has reported as unreachable. */
    Set<String> getReport(String nodeId) {
        return reports.get(nodeId);
    }

    public boolean isBroken(String firstNodeId, String secondNodeId) {
        return reports.containsEntry(firstNodeId, secondNodeId) || reports.containsEntry(secondNodeId, firstNodeId);
    }

    /** Returns whether {@code nodeId} gets no shards. Otherwise its links to the owners will soon all work. */
    public boolean isIsolated(String nodeId) {
        return isolatedNodeIds.contains(nodeId);
    }

    /** Returns the members that may own shards and lead log streams, at least one if there is any. */
    public List<GroupMember> listConnectedMembers() {
        List<GroupMember> connectedMembers = members.stream()
                .filter(member -> !isolatedNodeIds.contains(member.getNodeId()))
                .toList();
        return connectedMembers.isEmpty() ? members : connectedMembers;
    }

    /** Returns whether {@link #updateIsolatedNodes} would change nothing. */
    boolean areIsolatedNodesCurrent() {
        return selectIsolatedNodes().equals(isolatedNodeIds);
    }

    static void updateIsolatedNodes(GroupCatalog.Builder catalog) {
        Set<String> nodeIds = new BrokenLinks(catalog).selectIsolatedNodes();
        catalog.clearIsolatedNodeIds().addAllIsolatedNodeIds(nodeIds);
    }

    /**
     * Returns members without which the others all reach each other. The member with the most broken links is
     * left out first, so the larger side of a partition remains. A tie leaves out a member that is isolated already, or else
     * the one that more others have reported, because a member that reports is known to reach the store.
     */
    private Set<String> selectIsolatedNodes() {
        SetMultimap<String, String> links = HashMultimap.create(reports);
        links.putAll(reports.inverse());
        Comparator<GroupMember> byExclusionPriority = Comparator.<GroupMember>comparingInt(
                        member -> links.get(member.getNodeId()).size())
                .thenComparing(member -> isolatedNodeIds.contains(member.getNodeId()))
                .thenComparingInt(
                        member -> reports.inverse().get(member.getNodeId()).size())
                .thenComparing(GroupMember::getNodeName);
        Set<String> excludedIds = new TreeSet<>();
        while (!links.isEmpty()) {
            String excludedId = Collections.max(members, byExclusionPriority).getNodeId();
            excludedIds.add(excludedId);
            links.removeAll(excludedId).forEach(nodeId -> links.remove(nodeId, excludedId));
        }
        return excludedIds;
    }
}
