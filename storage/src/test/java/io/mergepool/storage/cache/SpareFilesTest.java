package io.mergepool.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpareFilesTest {
    private final SpareFiles spareFiles = new SpareFiles(250);

    @TempDir
    Path directory;

    private LocalCopy writeCopy(String name, String content) {
        LocalCopy copy = new LocalCopy(directory.resolve(name), content.length());
        copy.writeRange(0, content.getBytes(UTF_8), spareFiles);
        copy.mapFile();
        return copy;
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 100, 150})
    void overwritesAReleasedFileThatCanNoLongerBeRead(int length) {
        LocalCopy released = writeCopy("old", "a".repeat(100));
        released.releaseFile(spareFiles);
        writeCopy("new", "b".repeat(length));

        assertThat(directory.toFile().list()).containsExactly("new");
        assertThat(directory.resolve("new")).hasContent("b".repeat(length));
        assertThat(released.tryRead(0, new byte[1], 0, 1)).isFalse();
    }

    @Test
    void deletesTheOldestFilesBeyondItsCapacity() throws IOException {
        for (String name : new String[] {"first", "second", "third"}) {
            spareFiles.addFile(Files.write(directory.resolve(name), new byte[100]), 100);
        }
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("second", "third");
    }

    @Test
    void createsANewFileIfTheSpareOneIsGone() {
        spareFiles.addFile(directory.resolve("missing"), 3);
        writeCopy("new", "abc");
        assertThat(directory.resolve("new")).hasContent("abc");
    }
}
