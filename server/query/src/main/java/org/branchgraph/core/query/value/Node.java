package org.branchgraph.core.query.value;

/** An entity. It holds only the id: the type and props are asked of the graph. */
public record Node(String id) {}
