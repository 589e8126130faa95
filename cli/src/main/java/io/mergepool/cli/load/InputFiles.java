package io.mergepool.cli.load;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.arrow.vector.types.pojo.Schema;

/** Expands the directories among the arguments of a load. */
public final class InputFiles {
    private InputFiles() {}

    /**
     * Replaces each directory with the files in and below it, in the order of their names. It leaves out the names that start with
     * "." or "_", which Spark and Hadoop give to files without rows. Throws INVALID_ARGUMENT for a directory without a file.
     */
    public static List<Path> listFiles(List<Path> arguments, Schema schema) throws IOException {
        ColumnMatcher matcher = new ColumnMatcher(schema.getFields(), false, _ -> {});
        List<Path> files = new ArrayList<>();
        for (Path argument : arguments) {
            int earlierFileCount = files.size();
            addFiles(argument, matcher, files);
            if (files.size() == earlierFileCount) {
                throw FileStager.createError("The directory " + argument + " has no file to load");
            }
        }
        return files;
    }

    private static void addFiles(Path path, ColumnMatcher matcher, List<Path> files) throws IOException {
        if (!Files.isDirectory(path)) {
            files.add(path);
            return;
        }
        for (Path child : MoreFiles.listFiles(path).stream().sorted().toList()) {
            Optional<String> columnName = matcher.findPartitionColumnName(child);
            if (columnName.isPresent() && Files.isDirectory(child)) {
                throw FileStager.createError(describePartitionValue(child, columnName.get())
                        + "; if the files have that column too, name them instead");
            }
            String name = child.getFileName().toString();
            if (!name.startsWith(".") && !name.startsWith("_")) {
                addFiles(child, matcher, files);
            }
        }
    }

    /** Refuses a {@code file} that {@code matcher} has read, if only a directory above it has the value of a column. */
    static void checkNoPartitionValue(Path file, ColumnMatcher matcher) {
        for (Path directory = file.toAbsolutePath().normalize().getParent();
                directory != null;
                directory = directory.getParent()) {
            Optional<String> columnName = matcher.findPartitionColumnName(directory);
            if (columnName.isPresent() && matcher.listUnmatchedColumns().contains(columnName.get())) {
                throw new InvalidInputException(
                        describePartitionValue(directory, columnName.get()) + ", and the file lacks that column");
            }
        }
    }

    private static String describePartitionValue(Path directory, String columnName) {
        return "The name of the directory %s has a value of column %s, which load does not read"
                .formatted(directory, columnName);
    }
}
