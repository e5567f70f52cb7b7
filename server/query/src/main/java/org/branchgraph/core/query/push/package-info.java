/**
 * Runs fragments of queries where the entities are, so that only their results travel.
 *
 * <p>Take the ten largest flows in a fork that has changed 1% of its reaches. The gateway ({@code
 * RemoteSnapshot}) names its view, and sends the filter and the ranking to a replica of each shard
 * of {@code main} ({@code RemoteScan}). That keeps the flows of its range as a table, which all
 * forks share, and reads the reaches that this fork has changed into a patch ({@code Tables}). It
 * answers with its ten best, and the query's ordinary operators rank those.
 *
 * <p>Two rules keep that exact. <b>A table or patch is used only for a view that is known to have
 * the same records</b> ({@code LastWrites}). And <b>whatever is doubtful goes back to the
 * transaction</b>: entities that it has edited, that the collector has flagged or that have large
 * values come back as ids, and a range that meets an error, a shortage or a fault is scanned in the
 * ordinary way.
 *
 * <p>Lanes read and route, and workers build tables and run fragments. All lanes of a node share
 * one {@code TableCache}.
 */
@NullMarked
package org.branchgraph.core.query.push;

import org.jspecify.annotations.NullMarked;
