/**
 * A client that forks, edits, merges, backs up and restores beside the collector. It runs on real
 * nodes in {@code torture}, and on simulated ones in the campaign.
 */
@NullMarked
package org.branchgraph.torture.study;

import org.jspecify.annotations.NullMarked;
