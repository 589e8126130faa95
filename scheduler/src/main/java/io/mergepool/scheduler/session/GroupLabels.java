package io.mergepool.scheduler.session;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each connected node group a unique label, by which the scheduler keys its tenants. The label is the group's name,
 * followed by #2, #3 and so on if a group with another id has that name.
 */
public final class GroupLabels {
    private record GroupKey(String name, String id) {}

    private final SetMultimap<GroupKey, NodeSession> nodesByGroup = LinkedHashMultimap.create();
    private final Map<GroupKey, String> labelsByGroup = new HashMap<>();

    /** Sets the groupLabel of {@code node} from its groupName and groupId. */
    public void addNode(NodeSession node) {
        GroupKey group = new GroupKey(node.groupName, node.groupId);
        if (!labelsByGroup.containsKey(group)) {
            labelsByGroup.put(group, findFreeLabel(group.name()));
        }
        node.groupLabel = labelsByGroup.get(group);
        nodesByGroup.put(group, node);
    }

    /** Returns the nodes of a group that can now have its name as its label, which takes new streams. */
    public List<NodeSession> removeNode(NodeSession node) {
        GroupKey group = new GroupKey(node.groupName, node.groupId);
        if (!nodesByGroup.remove(group, node)
                || nodesByGroup.containsKey(group)
                || !group.name().equals(labelsByGroup.remove(group))) {
            return List.of();
        }
        return nodesByGroup.keySet().stream()
                .filter(other -> other.name().equals(group.name()))
                .findFirst()
                .map(other -> List.copyOf(nodesByGroup.get(other)))
                .orElse(List.of());
    }

    private String findFreeLabel(String name) {
        String label = name;
        for (int number = 2; labelsByGroup.containsValue(label); number++) {
            label = name + "#" + number;
        }
        return label;
    }
}
