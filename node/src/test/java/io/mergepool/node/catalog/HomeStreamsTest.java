package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.GroupMember;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeStreamsTest {
    private final GroupCatalog.Builder catalog = GroupCatalog.newBuilder();

    private List<Integer> addTenants(int tenantCount, int memberCount) {
        catalog.clearMembers()
                .addAllMembers(Collections.nCopies(memberCount, GroupMember.getDefaultInstance()))
                .addAllTenants(Collections.nCopies(tenantCount, CatalogTenant.getDefaultInstance()));
        HomeStreams.assignHomeStreams(catalog);
        assertThat(catalog.getTenantsList()).allMatch(CatalogTenant::hasHomeStreamIndex);
        return catalog.getTenantsList().stream()
                .map(CatalogTenant::getHomeStreamIndex)
                .toList();
    }

    @Test
    void usesOneStreamUpToEightMembers() {
        assertThat(addTenants(1, 0)).containsExactly(0);
        assertThat(addTenants(2, 8)).containsExactly(0, 0, 0);
    }

    @Test
    void keepsAssignedStreamsWhenMemberCountChanges() {
        assertThat(addTenants(2, 8)).containsExactly(0, 0);
        assertThat(addTenants(5, 17)).containsExactly(0, 0, 1, 2, 1, 2, 0);
        assertThat(addTenants(1, 3)).containsExactly(0, 0, 1, 2, 1, 2, 0, 0);
    }
}
