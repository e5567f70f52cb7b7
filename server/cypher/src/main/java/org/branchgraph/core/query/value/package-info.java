/**
 * Cypher's values, and the meter that all work on them passes.
 *
 * <p>A value is an immutable Java object of one of the classes that {@link
 * org.branchgraph.core.query.value.Kind} lists. Cypher's null is {@code Null.NULL}, never Java's.
 * Values can be large, so every loop over one ticks the {@link
 * org.branchgraph.core.query.value.Meter}, and whatever builds one pays for it first.
 */
@NullMarked
package org.branchgraph.core.query.value;

import org.jspecify.annotations.NullMarked;
