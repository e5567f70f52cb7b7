/**
 * The cluster's nodes, shards, branches and settings: one replicated group, of which every node
 * keeps a copy.
 */
@NullMarked
package org.branchgraph.core.catalog;

import org.jspecify.annotations.NullMarked;
