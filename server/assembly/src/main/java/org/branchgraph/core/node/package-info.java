/**
 * A whole node, wired together on whatever runs it: a process or a simulation.
 *
 * <p>{@code Host} lists all that the core takes from outside: lanes, networks, the store, the logs
 * and a wall clock. From those {@code Node} builds a {@code Gateway} and the {@code Services} for
 * each lane. A client's call then enters its lane through a {@code Frontend}.
 *
 * <p>Only wiring belongs here. Every other class is handed the parts that it needs, so its
 * constructor shows what it can touch.
 */
@NullMarked
package org.branchgraph.core.node;

import org.jspecify.annotations.NullMarked;
