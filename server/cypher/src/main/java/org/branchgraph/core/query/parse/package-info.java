/**
 * Turns text into a syntax tree. Only this package knows ANTLR and Neo4j's grammar.
 *
 * <p>The grammar accepts far more than is implemented, such as administration and vectors. The
 * readers refuse each such form by name, so none is ever ignored. Parsing can be slow and takes
 * locks, so it runs on a worker.
 */
@NullMarked
package org.branchgraph.core.query.parse;

import org.jspecify.annotations.NullMarked;
