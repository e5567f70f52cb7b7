/** Injects faults under load and checks what clients saw. */
@NullMarked
package org.branchgraph.torture;

import org.jspecify.annotations.NullMarked;
