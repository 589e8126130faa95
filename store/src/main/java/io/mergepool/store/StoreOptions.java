package io.mergepool.store;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.StoreLocation;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that name the bucket. */
public final class StoreOptions {
    @Option(
            names = "--store-endpoint",
            paramLabel = "URL",
            description = "URL of an S3-compatible server. Repeat it for each server of the blob service."
                    + " Default: Amazon S3.")
    private List<String> endpoints = new ArrayList<>();

    @Option(
            names = "--store-region",
            paramLabel = "REGION",
            description = "Region of the bucket. Default: ${DEFAULT-VALUE}.")
    private String region = "us-east-1";

    @Option(names = "--bucket", paramLabel = "NAME", description = "Name of the bucket. Default: ${DEFAULT-VALUE}.")
    private String bucket = "mergepool";

    @Option(
            names = "--store-kms-key-id",
            paramLabel = "KEY",
            description = "ARN, id or alias of the AWS KMS key that encrypts each object (SSE-KMS)."
                    + " Default: the bucket's default encryption.")
    private String kmsKeyId = "";

    public StoreLocation getLocation() {
        if (!kmsKeyId.matches("\\p{Graph}*")) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Expected a key's ARN, id or alias: --store-kms-key-id=" + kmsKeyId);
        }
        return StoreLocation.newBuilder()
                .addAllEndpoints(endpoints)
                .setRegion(region)
                .setBucket(bucket)
                .setKmsKeyId(kmsKeyId)
                .build();
    }
}
