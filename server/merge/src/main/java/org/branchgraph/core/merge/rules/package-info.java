/**
 * Evaluates a branch's rules, on all of it or on the result of a merge.
 *
 * <p>That result is a read-only transaction on the target with the merge's outcome laid over it, so
 * the query engine reads it as any other. Nothing here takes part in deciding the outcome.
 */
@NullMarked
package org.branchgraph.core.merge.rules;

import org.jspecify.annotations.NullMarked;
