/**
 * The syntax tree: immutable records that say what a query says, with fewer forms than its text
 * has.
 *
 * <p>Operators are calls, {@code -[:a*]->} is a repetition like {@code (()-[:a]->())+}, and {@code
 * REMOVE} is a {@code SET}. Every part of a pattern has a variable; those that the user left
 * unnamed get {@linkplain org.branchgraph.core.query.syntax.VariableNames#isHidden hidden} names.
 */
@NullMarked
package org.branchgraph.core.query.syntax;

import org.jspecify.annotations.NullMarked;
