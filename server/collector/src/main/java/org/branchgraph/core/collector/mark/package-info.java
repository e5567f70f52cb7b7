/**
 * Finds the entities that no branch reaches, in one traversal for all branches. The answer is only
 * advice: it comes from no one snapshot, and the sweep checks everything again. A mistake here
 * wastes work or keeps garbage for another pass, and never loses data.
 */
@NullMarked
package org.branchgraph.core.collector.mark;

import org.jspecify.annotations.NullMarked;
