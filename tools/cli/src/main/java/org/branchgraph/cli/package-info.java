/** The command line. */
@NullMarked
package org.branchgraph.cli;

import org.jspecify.annotations.NullMarked;
