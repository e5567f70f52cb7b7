/**
 * Import and export of graphs as files, through the public client.
 *
 * <p>An {@link org.branchgraph.files.Importer} writes nothing until it has a whole plan:
 *
 * <ol>
 *   <li>Each format is a {@code Table} of raw cells, and a {@code Header} gives each column one
 *       place.
 *   <li>A first reading makes a {@code Sheet} of each file. From those and from what the branch
 *       holds, {@code Typing} settles the columns' types and {@code IdSpelling} the ids.
 *   <li>In a second reading, {@code ParsedRow} makes entities and links of the rows, which {@code
 *       Staging} sorts on disk by id and by ends.
 *   <li>{@code EntityPlanner} and {@code LinkPlanner} compare each with the branch. The {@code
 *       Plan} holds the edits that make up the difference.
 *   <li>A {@code PlanWriter} commits those whose {@code Premises} still hold, and the rest are
 *       planned again. Then an {@code Attacher} links what {@code root} does not reach.
 * </ol>
 *
 * <p>A corrected table must remove the links that it no longer lists, and no others. If the reach a
 * now flows to c, its link to b goes, unless a table of canals has that link too. So each link
 * stores the names of the tables that list it ({@code LinkTable}), and goes with the last of them.
 * {@code ReachLinks} and {@code JunctionLinks} find a river's own. A link that stores no name is
 * never taken for a table's: if the table may have made it, {@code LinksInDoubt} asks the user.
 *
 * <p>Each {@code Sorter} is read in ranges, each on a thread with a planner of its own.
 *
 * <p>Into an empty branch, both kinds of import send their rows through {@code LoadAttempts}.
 *
 * <p>An interrupted import is finished by running it again, and memory does not grow with the
 * number of rows.
 *
 * <p>A plan needs one process, and scratch space for the whole graph. A {@link
 * org.branchgraph.files.PartImporter} makes none: it reads each file alone ({@code LoneFile}),
 * commits it as it goes ({@code FileLoader}), and meets the other parts in a {@code Ledger}. It
 * shares the rules for a row ({@code ParsedRow}, {@code EntityWrite}, {@code RowRules}, {@code
 * JoinedEnds}) and the size of a commit ({@code Batch}) with the whole import, and refuses what
 * only a plan could decide. {@link org.branchgraph.files.PartExporter} likewise writes one share of
 * what an {@link org.branchgraph.files.Exporter} would.
 */
@NullMarked
package org.branchgraph.files;

import org.jspecify.annotations.NullMarked;
