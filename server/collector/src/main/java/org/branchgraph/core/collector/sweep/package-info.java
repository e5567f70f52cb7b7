/**
 * Removes garbage from one branch without blocking its users: survey, condemn, fence, delete, clean
 * up. Safety rests on the deleting commit alone, which is serialized with every change and every
 * pardon of what it removes.
 *
 * <p>The coordinator's {@link Sweep} goes in {@linkplain Round rounds}, and holds only ids. A
 * {@link Crew} of nodes does the reading and writing on their control lanes, in requests that any
 * node can repeat: {@link ComponentSearch}, {@link Flags} and {@link Deletion}. A component that is
 * too large for one ordinary commit is left to the coordinator's {@link LargeSurvey} and {@link
 * LargeSweep}.
 */
@NullMarked
package org.branchgraph.core.collector.sweep;

import org.jspecify.annotations.NullMarked;
