package io.mergepool.blobserver.network;

import static io.mergepool.blobserver.network.Membership.areCompatible;
import static io.mergepool.blobserver.network.Membership.computeNextIdentity;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.blob.ServiceIdentity;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MembershipTest {
    private static final ServiceIdentity EARLIER_RELEASE = ServiceIdentity.getDefaultInstance();

    private static ServiceIdentity createEmpty(long id) {
        return createUpgraded(id).toBuilder().setIsCreatedWithIdentity(true).build();
    }

    private static ServiceIdentity createUpgraded(long id) {
        return ServiceIdentity.newBuilder().addDirectoryIds(id).build();
    }

    private static ServiceIdentity applyReports(ServiceIdentity own, ServiceIdentity... reports) {
        return computeNextIdentity(own, List.of(reports));
    }

    @Test
    void formsOneServiceWhenDiskIsReplacedDuringFirstStart() {
        ServiceIdentity first = applyReports(createEmpty(1), createEmpty(2), createEmpty(3));
        ServiceIdentity second = applyReports(createEmpty(2), createEmpty(1), createEmpty(4));
        ServiceIdentity third = applyReports(createEmpty(4), first, second);

        assertThat(List.of(first, second, third))
                .allMatch(ServiceIdentity::getHasJoined)
                .allMatch(identity -> areCompatible(identity, first) && areCompatible(identity, second));
    }

    @Test
    void doesNotJoinWhilePeersBelongToDifferentServices() {
        ServiceIdentity first = applyReports(createEmpty(1), createEmpty(2), createEmpty(3));
        ServiceIdentity foreign = applyReports(createEmpty(4), createEmpty(5), createEmpty(6));

        for (ServiceIdentity other : List.of(foreign, createUpgraded(8), EARLIER_RELEASE)) {
            assertThat(applyReports(createEmpty(7), first, other)).isEqualTo(createEmpty(7));
        }
    }

    @Test
    void joinsOnlyAtEndOfRollingUpgrade() {
        ServiceIdentity replaced = applyReports(createEmpty(1), createUpgraded(2), EARLIER_RELEASE);
        assertThat(replaced).isEqualTo(createUpgraded(1));
        assertThat(areCompatible(replaced, EARLIER_RELEASE)).isTrue();

        ServiceIdentity joined = applyReports(replaced, createUpgraded(2), createUpgraded(3));
        assertThat(joined.getDirectoryIdsList()).containsExactly(1L, 2L, 3L);
        assertThat(areCompatible(joined, applyReports(createUpgraded(4), createUpgraded(5), createUpgraded(6))))
                .isFalse();
    }
}
