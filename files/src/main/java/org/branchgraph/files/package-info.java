/** Import and export of graphs as files. */
@NullMarked
package org.branchgraph.files;

import org.jspecify.annotations.NullMarked;
