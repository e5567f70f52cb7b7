/**
 * The partner's side of a sync: it stores chunks in any order and any number of times, and
 * publishes a run once all of them have arrived.
 */
@NullMarked
package org.branchgraph.core.sync.receive;

import org.jspecify.annotations.NullMarked;
