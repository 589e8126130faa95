package io.mergepool.cli;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Secrets;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "secrets", description = "Creates and reads the secrets file of a deployment.")
final class SecretsCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "generate", description = "Writes new random secrets with owner-only permissions.")
    void generateSecrets(
            @Parameters(paramLabel = "FILE", description = "Must not exist.") Path file,
            @Option(
                            names = "--no-s3-keys",
                            description = "Omit the S3 keys, so that the AWS SDK's default credentials apply.")
                    boolean omitsS3Keys) {
        checkAbsent(file);
        Secrets secrets = Secrets.generate();
        (omitsS3Keys ? new Secrets(secrets.adminToken(), secrets.clusterSecret(), "", "") : secrets).save(file);
    }

    @Command(
            name = "export-executor",
            description = "Copies the secrets that an executor needs: all but the admin token.")
    void exportExecutorSecrets(
            @Parameters(paramLabel = "FILE", description = "The secrets file.") Path file,
            @Parameters(paramLabel = "OUTPUT_FILE", description = "Must not exist.") Path outputFile) {
        checkAbsent(outputFile);
        Secrets.load(file).omitAdminToken().save(outputFile);
    }

    enum RotationStep {
        ADD,
        SWAP,
        REMOVE
    }

    @Command(
            name = "rotate",
            description = {
                "Takes one step of replacing the admin token and the cluster secret.",
                "After each step, distribute the file and restart the roles one at a time."
            })
    void rotateSecrets(
            @Parameters(paramLabel = "FILE", description = "The secrets file.") Path file,
            @Parameters(
                            paramLabel = "STEP",
                            description =
                                    "add: also accept new values. swap: send the new values. remove: refuse the old values.")
                    RotationStep step) {
        Secrets secrets = Secrets.load(file);
        boolean isRotating = !secrets.secondaryAdminToken().isEmpty()
                && !secrets.secondaryClusterSecret().isEmpty();
        if (isRotating == (step == RotationStep.ADD)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Secrets file %s has %s secondary values; the steps are add, swap and remove"
                            .formatted(file, isRotating ? "already got" : "no"));
        }
        Secrets rotated = switch (step) {
            case ADD -> secrets.withSecondaryValues(Secrets.generateToken(), Secrets.generateToken());
            case SWAP -> secrets.swapValues();
            case REMOVE -> secrets.withSecondaryValues("", "");
        };
        rotated.save(file);
    }

    @Command(name = "admin-token", description = "Prints the admin token.")
    void printAdminToken(@Parameters(paramLabel = "FILE", description = "The secrets file.") Path file) {
        spec.commandLine().getOut().println(Secrets.load(file).adminToken());
    }

    private static void checkAbsent(Path file) {
        if (Files.exists(file)) {
            throw new MergepoolException(ErrorCode.ALREADY_EXISTS, "File " + file + " already exists");
        }
    }
}
