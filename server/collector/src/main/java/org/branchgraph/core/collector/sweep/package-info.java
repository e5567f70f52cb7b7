/**
 * Removes garbage from one branch without blocking its users: survey, condemn, fence, delete, clean
 * up. Safety rests on the deleting commit alone, which is serialized with every change and every
 * pardon of what it removes.
 */
@NullMarked
package org.branchgraph.core.collector.sweep;

import org.jspecify.annotations.NullMarked;
