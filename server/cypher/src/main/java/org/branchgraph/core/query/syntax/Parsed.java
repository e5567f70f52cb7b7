package org.branchgraph.core.query.syntax;

/** What a whole text turns out to be. */
public sealed interface Parsed permits Statement, IndexCommand {}
