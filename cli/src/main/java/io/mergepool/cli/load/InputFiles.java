package io.mergepool.cli.load;

import com.google.common.io.MoreFiles;
import io.mergepool.common.Identifiers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Expands the directories among the arguments of a load. */
public final class InputFiles {
    private InputFiles() {}

    /**
     * Replaces each directory with the files in and below it, in the order of their names. It leaves out the names that start with
     * "." or "_", which Spark and Hadoop give to files without rows. Throws INVALID_ARGUMENT for a directory without a file.
     */
    public static List<Path> listFiles(List<Path> arguments, Schema schema) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path argument : arguments) {
            int earlierFileCount = files.size();
            addFiles(argument, schema, files);
            if (files.size() == earlierFileCount) {
                throw FileStager.createError("The directory " + argument + " has no file to load");
            }
        }
        return files;
    }

    private static void addFiles(Path path, Schema schema, List<Path> files) throws IOException {
        if (!Files.isDirectory(path)) {
            files.add(path);
            return;
        }
        for (Path child : MoreFiles.listFiles(path).stream().sorted().toList()) {
            String name = child.getFileName().toString();
            if (!name.startsWith(".") && !name.startsWith("_")) {
                checkNoPartitionValue(child, schema);
                addFiles(child, schema, files);
            }
        }
    }

    /** The files of a Hive-style partition lack its column, which would become NULL. */
    private static void checkNoPartitionValue(Path path, Schema schema) {
        String name = path.getFileName().toString();
        int separatorIndex = name.indexOf('=');
        if (separatorIndex < 0 || !Files.isDirectory(path)) {
            return;
        }
        for (Field field : schema.getFields()) {
            if (Identifiers.isSameName(name.substring(0, separatorIndex), field.getName())) {
                throw FileStager.createError(
                        "The name of the directory %s has a value of column %s, which load does not read; if the files have that column too, name them instead"
                                .formatted(path, field.getName()));
            }
        }
    }
}
