package io.mergepool.common;

import com.google.common.collect.Range;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.NoSuchElementException;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback ports for servers that bind them later, and again after each restart. Such a port looks free
 * meanwhile, so all processes of a user take ports in rotation from one cursor file. Thread-safe.
 */
public final class LoopbackPorts {
    // Below the default ephemeral ranges of Linux and macOS.
    private static final int MIN_PORT = 10_240;
    private static final int PORT_COUNT = 21_760;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final Path CURSOR_FILE =
            Path.of(System.getProperty("java.io.tmpdir"), "mergepool-port-cursor-" + System.getProperty("user.name"));

    private LoopbackPorts() {}

    /** Returns a free port that is not in {@code excludedPorts}, or throws UNAVAILABLE. */
    public static int allocatePort(Set<Integer> excludedPorts) {
        return allocatePort(CURSOR_FILE, readEphemeralRange(), excludedPorts);
    }

    // A file lock excludes only other processes.
    static synchronized int allocatePort(Path cursorFile, Range<Integer> ephemeralPorts, Set<Integer> excludedPorts) {
        int randomPort = MIN_PORT + ThreadLocalRandom.current().nextInt(PORT_COUNT);
        try (FileChannel channel = FileChannel.open(
                        cursorFile,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS);
                FileLock _ = channel.lock()) {
            ByteBuffer cursor = ByteBuffer.allocate(Integer.BYTES);
            int previousPort = channel.read(cursor, 0) == Integer.BYTES ? cursor.getInt(0) : randomPort;
            int port = findFreePort(previousPort, ephemeralPorts, excludedPorts);
            channel.write(cursor.clear().putInt(0, port), 0);
            return port;
        } catch (IOException _) {
            // Without a writable temporary directory a collision is possible, but unlikely.
            return findFreePort(randomPort, ephemeralPorts, excludedPorts);
        }
    }

    private static int findFreePort(int previousPort, Range<Integer> ephemeralPorts, Set<Integer> excludedPorts) {
        // An outgoing connection could take an ephemeral port while its server is stopped, so only the second pass
        // accepts one.
        for (int offset = 1; offset <= 2 * PORT_COUNT; offset++) {
            int port = MIN_PORT + Math.floorMod(previousPort - MIN_PORT + offset, PORT_COUNT);
            boolean isAcceptable = offset > PORT_COUNT || !ephemeralPorts.contains(port);
            if (isAcceptable && !excludedPorts.contains(port) && isPortFree(port)) {
                return port;
            }
        }
        throw new MergepoolException(
                ErrorCode.UNAVAILABLE,
                "Found no free port between %d and %d".formatted(MIN_PORT, MIN_PORT + PORT_COUNT - 1));
    }

    private static Range<Integer> readEphemeralRange() {
        // This file answers only the first read, so it must be read through a buffer.
        try (BufferedReader reader = Files.newBufferedReader(EPHEMERAL_RANGE_FILE);
                Scanner scanner = new Scanner(reader)) {
            return Range.closed(scanner.nextInt(), scanner.nextInt());
        } catch (IOException | NoSuchElementException _) {
            return Range.atLeast(MIN_PORT + PORT_COUNT);
        }
    }

    public static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
