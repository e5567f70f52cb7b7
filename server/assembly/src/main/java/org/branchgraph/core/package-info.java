/** The database itself, free of threads, sockets and clocks. */
@NullMarked
package org.branchgraph.core;

import org.jspecify.annotations.NullMarked;
