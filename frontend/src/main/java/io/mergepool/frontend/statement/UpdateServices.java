package io.mergepool.frontend.statement;

/** What all writes that a node receives share. */
public record UpdateServices(StatementStore store, ProducerPool producers) {}
