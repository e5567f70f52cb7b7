/**
 * Runs collection passes: a mark finds what may be garbage, a sweep removes it from each branch as
 * an ordinary writer would, and pruning frees the space of versions that nobody can read any more.
 */
@NullMarked
package org.branchgraph.core.collector;

import org.jspecify.annotations.NullMarked;
