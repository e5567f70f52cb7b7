package org.branchgraph.client;

import java.util.List;

/** An entity with all its outgoing links, in a list that cannot be changed. */
public record LinkedEntity(Entity entity, List<Link> links) {}
