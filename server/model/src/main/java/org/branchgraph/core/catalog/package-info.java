/**
 * The cluster's nodes, shards, branches and settings: one replicated group, of which every node
 * keeps a copy.
 *
 * <p>Every request needs some of it, and one group could not answer them all. So readers use an
 * immutable {@code CatalogView} of their node's copy, which {@code CatalogPoller} keeps up to date
 * and which may be a little old.
 *
 * <p>Updates are optimistic. Say two nodes make a branch of the same name. Each runs its update's
 * body on a {@code Draft}, which notes the rows read and written. The group applies the first. The
 * second finds that a row it read has changed, runs again, and now sees the name. So a body may run
 * several times, and must change nothing but its update.
 *
 * <p>The group's member and the copy live on the control lane, and each lane reaches them through
 * its own {@code Catalog}. Any package may declare a {@code CatalogTable}.
 */
@NullMarked
package org.branchgraph.core.catalog;

import org.jspecify.annotations.NullMarked;
