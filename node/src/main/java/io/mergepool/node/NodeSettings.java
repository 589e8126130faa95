package io.mergepool.node;

import io.mergepool.common.ListenerOptions;
import io.mergepool.common.Names;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.StoreLocation;
import io.mergepool.query.SqlLimits;
import io.mergepool.shard.write.BacklogBound;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The settings of one storage node.
 *
 * @param schedulerAddresses HOST:PORT of the active and standby schedulers
 */
record NodeSettings(
        String groupName,
        String nodeName,
        ListenerOptions listener,
        TlsSettings tls,
        Secrets secrets,
        StoreLocation storeLocation,
        List<String> schedulerAddresses,
        BacklogBound backlogBound,
        Duration sweepInterval,
        int walPutsPerSecond,
        SqlLimits sqlLimits,
        Optional<Integer> postgresPort) {
    NodeSettings {
        Names.checkName("group", groupName);
        Names.checkName("node", nodeName);
    }
}
