/** What marking and pruning share: walking the stored versions off the lane, at a polite pace. */
@NullMarked
package org.branchgraph.core.collector.scan;

import org.jspecify.annotations.NullMarked;
