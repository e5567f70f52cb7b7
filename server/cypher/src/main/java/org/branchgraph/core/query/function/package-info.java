/**
 * Cypher's functions, operators and aggregates.
 *
 * <p>A function is one call of {@code define} in the class of its subject: {@code MathFunctions},
 * {@code TextFunctions}, {@code ListFunctions}, {@code GraphFunctions} or {@code Conversions}. The
 * call gives its name, the type of its result, the kinds that it takes, and its body. A cube root
 * would be {@code table.define("cbrt", Type.FLOAT, NUMBER, it -> Math.cbrt(it.real(0)))}.
 *
 * <p>The checks and the evaluator both look it up in {@code Functions}, so a body sees only
 * arguments of the right kinds, and no nulls unless it asks for them. {@code Builtin} has the
 * options. Two of them matter for right answers: {@code varying}, if equal arguments may give
 * different results, and {@code readingBody}, if it looks at a node's type or props. A body that
 * builds a large value or loops over one tells the meter.
 *
 * <p>An aggregate is a row in {@code Aggregates}.
 */
@NullMarked
package org.branchgraph.core.query.function;

import org.jspecify.annotations.NullMarked;
