/**
 * Refuses, before anything is read, a query that the grammar accepts but that means nothing: an
 * unknown variable or function, a value of the wrong kind, an aggregate in the wrong place. It
 * changes nothing, and the planner relies on it.
 */
@NullMarked
package org.branchgraph.core.query.check;

import org.jspecify.annotations.NullMarked;
