/**
 * What a branch looks like at a stamp: its own layer over the immutable layers that it inherits.
 */
@NullMarked
package org.branchgraph.core.view;

import org.jspecify.annotations.NullMarked;
