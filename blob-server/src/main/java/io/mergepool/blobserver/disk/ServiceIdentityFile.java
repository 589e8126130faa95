package io.mergepool.blobserver.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.mergepool.protocol.blob.ServiceIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.Arrays;

/** Stores a {@link ServiceIdentity} and its CRC32C. It is in the Raft directory, so that it is deleted with the log. */
public final class ServiceIdentityFile {
    private final Path raftDirectory;
    private final Path file;

    public ServiceIdentityFile(Path raftDirectory) {
        this.raftDirectory = raftDirectory;
        this.file = raftDirectory.resolve("service-identity");
    }

    /** Call it before Ratis starts: Raft state without this file is that of an earlier release. */
    public ServiceIdentity loadOrCreate() throws IOException {
        if (Files.exists(file)) {
            byte[] bytes = Files.readAllBytes(file);
            byte[] message = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
            if (message.length == 0 || !Arrays.equals(bytes, appendChecksum(message))) {
                throw new IOException(
                        "%s is damaged. If the other servers are intact, delete %s".formatted(file, raftDirectory));
            }
            return ServiceIdentity.parseFrom(message);
        }
        // Other entries, such as the lost+found of a mount point, are not Raft state.
        Path groupDirectory = raftDirectory.resolve(DataDirectory.RAFT_GROUP_UUID.toString());
        ServiceIdentity identity = ServiceIdentity.newBuilder()
                .addDirectoryIds(new SecureRandom().nextLong())
                .setIsCreatedWithIdentity(!Files.exists(groupDirectory))
                .build();
        store(identity);
        return identity;
    }

    /** Replaces the file atomically and durably. */
    public void store(ServiceIdentity identity) throws IOException {
        Path temporaryFile =
                Files.write(raftDirectory.resolve("service-identity.new"), appendChecksum(identity.toByteArray()));
        DataDirectory.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        DataDirectory.syncPath(raftDirectory);
    }

    private static byte[] appendChecksum(byte[] message) {
        return Bytes.concat(message, Hashing.crc32c().hashBytes(message).asBytes());
    }
}
