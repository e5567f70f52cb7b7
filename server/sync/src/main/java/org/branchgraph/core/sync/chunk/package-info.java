/**
 * Cutting the changes between two snapshots into chunks by key range, and the format in which a
 * chunk travels.
 */
@NullMarked
package org.branchgraph.core.sync.chunk;

import org.jspecify.annotations.NullMarked;
