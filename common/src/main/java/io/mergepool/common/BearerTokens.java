package io.mergepool.common;

import com.google.common.io.BaseEncoding;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.stub.MetadataUtils;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends and checks the header {@code authorization: Bearer TOKEN}. */
public final class BearerTokens {
    public static final Metadata.Key<String> AUTHORIZATION_KEY =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private static final String PREFIX = "Bearer ";
    private static final String BASIC_PREFIX = "Basic ";

    private BearerTokens() {}

    /** Returns the token in the value of an authorization header, or null if it holds none. */
    public static @Nullable String parseToken(@Nullable String headerValue) {
        return headerValue != null && headerValue.regionMatches(true, 0, PREFIX, 0, PREFIX.length())
                ? headerValue.substring(PREFIX.length()).strip()
                : null;
    }

    /** Like {@link #parseToken}, but also returns the password of Basic authentication. */
    public static @Nullable String parseTokenOrPassword(@Nullable String headerValue) {
        if (headerValue == null || !headerValue.startsWith(BASIC_PREFIX)) {
            return parseToken(headerValue);
        }
        String encoded = headerValue.substring(BASIC_PREFIX.length()).strip();
        if (!BaseEncoding.base64().canDecode(encoded)) {
            return null;
        }
        String credentials = new String(BaseEncoding.base64().decode(encoded), StandardCharsets.UTF_8);
        return credentials.substring(credentials.indexOf(':') + 1);
    }

    /** Compares in a time that does not depend on the content of {@code expectedToken}. */
    public static boolean isEqual(@Nullable String presentedToken, String expectedToken) {
        return presentedToken != null
                && MessageDigest.isEqual(
                        presentedToken.getBytes(StandardCharsets.UTF_8),
                        expectedToken.getBytes(StandardCharsets.UTF_8));
    }

    public static Metadata createHeaders(String token) {
        Metadata headers = new Metadata();
        headers.put(AUTHORIZATION_KEY, PREFIX + token);
        return headers;
    }

    public static ClientInterceptor createClientInterceptor(String token) {
        return MetadataUtils.newAttachHeadersInterceptor(createHeaders(token));
    }

    /** Returns an interceptor that ends a call with UNAUTHENTICATED unless {@code isAccepted} holds for its token. */
    public static ServerInterceptor createServerInterceptor(Predicate<@Nullable String> isAccepted) {
        return new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                if (isAccepted.test(parseToken(headers.get(AUTHORIZATION_KEY)))) {
                    return next.startCall(call, headers);
                }
                return GrpcErrors.refuseCall(
                        call,
                        new MergepoolException(
                                ErrorCode.UNAUTHENTICATED,
                                "Missing or invalid bearer token for "
                                        + call.getMethodDescriptor().getFullMethodName()));
            }
        };
    }
}
