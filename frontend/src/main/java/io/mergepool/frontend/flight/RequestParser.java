package io.mergepool.frontend.flight;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/**
 * Parses the protobuf messages of tenants. Two bytes can become an object, so the size of a message does not bound its heap:
 * the parser discards unknown fields, and counts and reserves the others before it allocates them.
 */
public final class RequestParser {
    static final int MAX_FIELD_COUNT = 4_000_000;
    static final long FIELD_BYTES = 96;

    /** The reservation of a call covers the fields of a message of this size. */
    private static final int MAX_UNCOUNTED_BYTES = 256;

    private static final int MAX_UNRESERVED_FIELD_COUNT = 128;

    private RequestParser() {}

    /** Returns {@code service} with this parser for its requests. The server must have {@link CallMemory#TRACER_FACTORY}. */
    public static ServerServiceDefinition wrapService(ServerServiceDefinition service) {
        ServerServiceDefinition.Builder wrapped =
                ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
        service.getMethods().forEach(method -> wrapped.addMethod(wrapMethod(method)));
        return wrapped.build();
    }

    private static <Q, R> ServerMethodDefinition<Q, R> wrapMethod(ServerMethodDefinition<Q, R> method) {
        MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
        return ServerMethodDefinition.create(
                descriptor.toBuilder(
                                new RequestMarshaller<>(
                                        (MethodDescriptor.PrototypeMarshaller<Q>) descriptor.getRequestMarshaller()),
                                descriptor.getResponseMarshaller())
                        .build(),
                method.getServerCallHandler());
    }

    /** The result may share the array of {@code bytes}. Throws INVALID_ARGUMENT, or the error of a refused reservation. */
    static <T extends Message> T parseMessage(Parser<T> parser, ByteString bytes) {
        try {
            if (bytes.size() > MAX_UNCOUNTED_BYTES) {
                Descriptor type = parser.parseFrom(ByteString.EMPTY).getDescriptorForType();
                long fieldCount = countFields(type, bytes.newCodedInput());
                if (fieldCount > MAX_FIELD_COUNT) {
                    throw createInvalidArgument("A %s has %d fields; the limit is %d"
                            .formatted(type.getName(), fieldCount, MAX_FIELD_COUNT));
                }
                if (fieldCount > MAX_UNRESERVED_FIELD_COUNT) {
                    CallMemory.reserveObjects(FIELD_BYTES * fieldCount);
                }
            }
            CodedInputStream input = bytes.newCodedInput();
            input.enableAliasing(true);
            return DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
        } catch (IOException error) {
            throw createParseError(error);
        }
    }

    private static MergepoolException createParseError(IOException error) {
        return createInvalidArgument("The request is not a valid Flight SQL message: " + error.getMessage());
    }

    /** Counts the known fields at every depth, and each byte of a packed one. No type of a request is recursive. */
    private static long countFields(Descriptor type, CodedInputStream input) throws IOException {
        long fieldCount = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            boolean isDelimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            if (field != null && isDelimited && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                fieldCount += countFields(field.getMessageType(), input);
                input.popLimit(outerLimit);
            } else if (field != null && isDelimited && field.isPackable()) {
                int sizeBytes = input.readRawVarint32();
                input.skipRawBytes(sizeBytes);
                fieldCount += sizeBytes;
            } else {
                input.skipField(tag);
            }
            fieldCount += field == null ? 0 : 1;
        }
        return fieldCount;
    }

    /** The length of a compressed message is unknown. Without it, readAllBytes copies a message twice. */
    private static byte[] readMessage(InputStream stream) throws IOException {
        if (!(stream instanceof KnownLength)) {
            return stream.readAllBytes();
        }
        byte[] message = new byte[stream.available()];
        ByteStreams.readFully(stream, message);
        return message;
    }

    private record RequestMarshaller<Q>(MethodDescriptor.PrototypeMarshaller<Q> stock)
            implements MethodDescriptor.Marshaller<Q> {
        @Override
        public InputStream stream(Q message) {
            return stock.stream(message);
        }

        /** gRPC would report an exception as UNKNOWN, so this refuses the call, whose handler then gets no message. */
        @Override
        public Q parse(InputStream stream) {
            Q prototype = Objects.requireNonNull(stock.getMessagePrototype());
            try {
                CallMemory.checkOpen();
                return stock.getMessageClass()
                        .cast(parseMessage(
                                ((Message) prototype).getParserForType(),
                                UnsafeByteOperations.unsafeWrap(readMessage(stream))));
            } catch (IOException error) {
                CallMemory.refuseCall(createParseError(error));
            } catch (MergepoolException error) {
                CallMemory.refuseCall(error);
            }
            return prototype;
        }
    }
}
