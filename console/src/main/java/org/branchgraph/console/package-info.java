/** The web console. */
@NullMarked
package org.branchgraph.console;

import org.jspecify.annotations.NullMarked;
