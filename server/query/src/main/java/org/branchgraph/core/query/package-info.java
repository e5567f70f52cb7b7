/**
 * Answers Cypher queries inside a transaction.
 *
 * <p>A query passes these packages in turn. The first four steps read nothing, and run on a worker.
 *
 * <ol>
 *   <li>{@code parse} turns its text into the tree of {@code syntax}.
 *   <li>{@code check} refuses what means nothing.
 *   <li>{@code plan} chooses the steps.
 *   <li>{@code run} makes an operator of each step. Operators pass batches of rows, which hold the
 *       values of {@code value}, and call what {@code function} defines.
 *   <li>{@code graph} reads through the transaction, and keeps the query's writes apart from it.
 *   <li>{@code push} spares it large scans and walks, by running them on a {@code table} where the
 *       entities are.
 * </ol>
 *
 * <p>The language is in the module {@code cypher}, which knows nothing of the store: {@code parse},
 * {@code syntax}, {@code check}, {@code value}, {@code function} and {@code error}.
 *
 * <p>This package serves requests: it decodes parameters, cuts a result into pages, and hands the
 * writes of a query that has succeeded to the transaction as ordinary edits. So a query has no
 * isolation, locks or commit of its own.
 */
@NullMarked
package org.branchgraph.core.query;

import org.jspecify.annotations.NullMarked;
