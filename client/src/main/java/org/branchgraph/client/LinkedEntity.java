package org.branchgraph.client;

import java.util.List;

/** An entity with all its outgoing links. */
public record LinkedEntity(Entity entity, List<Link> links) {}
