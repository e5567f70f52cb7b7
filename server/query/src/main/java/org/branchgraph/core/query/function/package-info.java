/**
 * Cypher's functions, operators and aggregates.
 *
 * <p>A function is one call of {@code define} in the file of its subject: its name, the type of its
 * result, the kinds that it takes, and its body. The checks and the evaluator both go by that, so a
 * body sees only arguments of the right kinds, and no nulls unless it asks for them. A body that
 * builds a large value or loops over one tells the meter. An aggregate is a row in {@code
 * Aggregates}.
 */
@NullMarked
package org.branchgraph.core.query.function;

import org.jspecify.annotations.NullMarked;
