package io.mergepool.blobserver;

import io.mergepool.blobserver.disk.BodyFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Passes I/O to real files, and records which file contents and directory entries were synced. */
public final class FakeDisk implements BodyFiles.FileOpener {
    private final Map<Path, byte[]> syncedContents = new ConcurrentHashMap<>();
    private volatile List<Path> syncedEntries = List.of();
    public volatile boolean isFull;

    /** For each key, the file that a read without direct I/O gets instead, as from a page cache that differs from the disk. */
    public final Map<Path, Path> cachedFiles = new ConcurrentHashMap<>();

    /** Runs before each sync. */
    public volatile Runnable syncListener = () -> {};

    /** Receives the new size before each truncation. */
    public volatile LongConsumer truncationListener = _ -> {};

    /** Runs before each write. */
    public volatile Runnable writeListener = () -> {};

    @Override
    public FileChannel openChannel(Path path, Set<OpenOption> options) throws IOException {
        boolean isCachedRead = options.equals(Set.of(StandardOpenOption.READ));
        return new RecordingChannel(isCachedRead ? cachedFiles.getOrDefault(path, path) : path, options);
    }

    /** Writes the files as a power loss would leave them. */
    public void writeSyncedFiles(Path imageDirectory) throws IOException {
        for (Path file : syncedEntries) {
            Files.write(imageDirectory.resolve(file.getFileName()), syncedContents.getOrDefault(file, new byte[0]));
        }
    }

    private final class RecordingChannel extends FileChannel {
        private final Path path;
        private final FileChannel delegate;

        RecordingChannel(Path path, Set<OpenOption> options) throws IOException {
            this.path = path;
            this.delegate = FileChannel.open(path, options);
        }

        @Override
        public void force(boolean includesMetadata) throws IOException {
            syncListener.run();
            if (Files.isDirectory(path)) {
                try (Stream<Path> entries = Files.list(path)) {
                    syncedEntries = entries.toList();
                }
            } else {
                syncedContents.put(path, Files.readAllBytes(path));
            }
        }

        @Override
        public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
            checkSpace();
            return delegate.write(sources, offset, length);
        }

        @Override
        public int write(ByteBuffer source, long position) throws IOException {
            checkSpace();
            return delegate.write(source, position);
        }

        private void checkSpace() throws IOException {
            writeListener.run();
            if (isFull) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public int read(ByteBuffer target, long position) throws IOException {
            return delegate.read(target, position);
        }

        @Override
        protected void implCloseChannel() throws IOException {
            delegate.close();
        }

        @Override
        public int read(ByteBuffer target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long read(ByteBuffer[] targets, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int write(ByteBuffer source) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long position() {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel position(long position) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long size() {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel truncate(long size) throws IOException {
            truncationListener.accept(size);
            delegate.truncate(size);
            return this;
        }

        @Override
        public long transferTo(long position, long count, WritableByteChannel target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferFrom(ReadableByteChannel source, long position, long count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public MappedByteBuffer map(MapMode mode, long position, long size) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock lock(long position, long size, boolean isShared) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock tryLock(long position, long size, boolean isShared) {
            throw new UnsupportedOperationException();
        }
    }
}
