/** The Java client. */
@NullMarked
package org.branchgraph.client;

import org.jspecify.annotations.NullMarked;
