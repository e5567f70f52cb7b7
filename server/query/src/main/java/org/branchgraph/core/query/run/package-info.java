/**
 * Runs a plan: each step becomes an operator, which pulls batches of rows from the one before it.
 *
 * <p>A row is an array with a value for each column of its {@code RowLayout}. Before an operator
 * works through a batch, it fetches what its expressions and links will read for all of those rows,
 * so a batch costs one round trip. An operator keeps its place in fields, so a result can stop
 * after any batch and go on in a later request. One that writes first takes all of its input and
 * then makes all of its writes, so that each clause sees the clauses before it whole.
 *
 * <p>Operators are built on a worker, and then run in a fiber of the transaction's lane. Whatever
 * loops ticks the meter, and whatever keeps values adds them to a {@code QueryMemory}.
 */
@NullMarked
package org.branchgraph.core.query.run;

import org.jspecify.annotations.NullMarked;
