package io.mergepool.postgres.wire;

import java.util.ArrayList;
import java.util.List;

/** The formats of a Bind's parameters or results: none for text, one for all values, or one for each. */
public record FormatCodes(List<Boolean> binaryFlags) {
    public static final FormatCodes TEXT = new FormatCodes(List.of());

    public static FormatCodes readCodes(FrontendMessage message) {
        List<Boolean> flags = new ArrayList<>();
        for (int count = message.readUnsignedShort(); count > 0; count--) {
            int code = message.readUnsignedShort();
            if (code > 1) {
                throw SqlState.PROTOCOL_VIOLATION.createError("Expected format code 0 or 1, found " + code);
            }
            flags.add(code == 1);
        }
        return new FormatCodes(flags);
    }

    public void checkCount(int valueCount) {
        if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
            throw SqlState.PROTOCOL_VIOLATION.createError(
                    "Bind has %d format codes for %d values".formatted(binaryFlags.size(), valueCount));
        }
    }

    public boolean isBinary(int index) {
        return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
    }
}
