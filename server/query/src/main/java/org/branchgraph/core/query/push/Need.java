package org.branchgraph.core.query.push;

import java.util.Set;
import org.branchgraph.core.runtime.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * What one request needs of the entities.
 *
 * @param whole whether one table must have the whole range, as for a walk
 * @param image absent unless the request came to this node as the holder of an image
 */
record Need(
    ViewName view,
    Set<String> props,
    boolean whole,
    @Nullable HeldImage image,
    Deadline deadline) {}
