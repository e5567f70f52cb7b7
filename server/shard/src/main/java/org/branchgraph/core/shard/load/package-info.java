/**
 * The shards' side of a load by files, whose rows pass through neither the log nor the write
 * buffer.
 *
 * <p>While a load is open, its layer takes no commits and is read only below the load's stamp. So a
 * node may add the rows to its store whenever they come ({@code Deposits}), and the log only names
 * each <em>run</em> of them. A replica may lack named runs until the load is sealed. The leader
 * seals it once a majority has them all, fetched from each other if need be ({@code RunRepair}). A
 * replica that still lacks one then gives up its state, and gets a snapshot.
 */
@NullMarked
package org.branchgraph.core.shard.load;

import org.jspecify.annotations.NullMarked;
