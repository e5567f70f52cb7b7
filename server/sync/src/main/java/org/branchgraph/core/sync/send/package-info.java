/**
 * The source's side of a sync: it plans which runs bring a partner's mirrors up to date, and serves
 * their chunks.
 */
@NullMarked
package org.branchgraph.core.sync.send;

import org.jspecify.annotations.NullMarked;
