package org.branchgraph.client;

import java.util.List;

/** A path that a query returned. Link {@code i} joins entities {@code i} and {@code i + 1}. */
public record GraphPath(List<Entity> entities, List<Link> links) {}
