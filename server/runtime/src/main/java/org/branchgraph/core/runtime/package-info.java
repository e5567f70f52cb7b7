/**
 * Lanes, fibers and time. A lane is one thread's worth of work; protocol code runs on it in fibers,
 * which read like blocking code and give way only where they await. State that belongs to one lane
 * therefore needs no locks, and a simulation can run every lane of a cluster in one thread.
 */
@NullMarked
package org.branchgraph.core.runtime;

import org.jspecify.annotations.NullMarked;
