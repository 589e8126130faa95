package io.mergepool.sql.bind;

import io.mergepool.protocol.TypeKind;
import io.mergepool.query.value.SqlValues;
import org.jspecify.annotations.Nullable;

/**
 * A parameter whose type the client has declared, so that no value, not even NULL, changes the kind of a result.
 *
 * @param kind any but VARCHAR, because text is read by its context
 * @param value one of {@link SqlValues} that a type of {@code kind} holds
 */
public record DeclaredParameter(TypeKind kind, @Nullable Object value) {}
