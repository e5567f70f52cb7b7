/**
 * Entities as arrays, which a query passes over at about a nanosecond for each.
 *
 * <p>A {@code EntityTable} has the entities of a range of hashes, with a {@code PropColumn} for
 * each prop that has been asked for. A fork that has changed one reach of a million shares its
 * parent's table. Its {@code Patch} hides that row, and has the reach as the fork sees it in a
 * second table.
 *
 * <p>Everything here is immutable once it is built, so any worker may read it.
 */
@NullMarked
package org.branchgraph.core.query.table;

import org.jspecify.annotations.NullMarked;
