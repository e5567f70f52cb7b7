/**
 * Import and export of graphs as files, through the public client.
 *
 * <p>An {@link org.branchgraph.files.Importer} works in three steps. It reads every file into a
 * {@code Staging} area on disk, and writes nothing if any row is bad. A {@code BatchWriter} then
 * commits the entities and links. Last, an {@code Attacher} links what {@code root} does not reach.
 * Every step is idempotent, so an interrupted import is finished by running it again.
 */
@NullMarked
package org.branchgraph.files;

import org.jspecify.annotations.NullMarked;
