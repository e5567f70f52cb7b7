/**
 * The log of a branch: who committed what, when and why.
 *
 * <p>No shard sees all commits of a branch, but stamps order them. So {@link
 * org.branchgraph.core.commits.LayerLog} asks every shard that has or had a part of the layer for
 * its commits in an interval, and joins the parts that share a stamp. Say one shard's answer is
 * complete up to 70 and another's up to 50: the page ends at 50, and the next begins there. A shard
 * answers only once nothing more can commit in the interval, so a stamp is all that a reader needs
 * to go on at any node, and a watch is the same log read forwards.
 *
 * <p>All of it runs in fibers on a lane, except that workers read the journals.
 */
@NullMarked
package org.branchgraph.core.commits;

import org.jspecify.annotations.NullMarked;
