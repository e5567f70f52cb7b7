/**
 * Finds a stamp at or above every acknowledged commit of a branch of many shards, in a few calls
 * and without trust in any clock.
 *
 * <p>Up to five nodes form a <i>panel</i> of witnesses. Each keeps one number in memory, its
 * <i>mark</i>. A leader tells two of them a commit's stamp before it lets anybody know of that
 * commit ({@code Notices}), and a reader takes the highest mark of all but one ({@code
 * MarkReader}). So every reader meets one of every writer's two.
 *
 * <p>A witness that has restarted or left the panel says so to everybody, for good. A reader cannot
 * count that answer, and a writer can: no later reader relies on that witness. So a mark is never
 * stored or recovered, and two such answers end a panel.
 *
 * <p>Writers pay only while programs look at stamps. The first look enters the branch in the
 * catalog, and {@code PanelKeeper} then chooses a panel, has every shard of the branch log it, and
 * records the highest stamp from before. Until then, and whenever two witnesses fail to answer,
 * readers ask all leaders.
 */
@NullMarked
package org.branchgraph.core.shard.witness;

import org.jspecify.annotations.NullMarked;
