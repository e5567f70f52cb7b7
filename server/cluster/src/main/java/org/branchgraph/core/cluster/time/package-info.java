/**
 * The cluster's clock, from which stamps are drawn.
 *
 * <p>Wall clocks jump, and may be hours off. If stamps followed them, one wrong machine could age
 * everyone's data. So a {@code ClusterClock} counts on from the node's start, and {@code
 * TimeKeeper} gives it the offset of the median of up to five fixed nodes. Say one of those is set
 * a day ahead: the median stays, and no stamp changes.
 *
 * <p>The clock affects how fresh a read is, and never isolation. Any thread may read it.
 * docs/design/cluster.md explains leaps, eras and age.
 */
@NullMarked
package org.branchgraph.core.cluster.time;

import org.jspecify.annotations.NullMarked;
