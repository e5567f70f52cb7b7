/**
 * The record of what clients sent and got, and its judge. It depends on nothing but the JDK, so it
 * can share no mistake with the store.
 *
 * <p>A <em>cell</em> is anything that a transaction can read or write by itself: a prop, a content,
 * a link, or whether an entity exists. A transaction writes its own number, or 0 to remove. So a
 * value names its writer, and the committed writes in stamp order give the one state that each
 * snapshot may show. Times are readings of the one recording process's monotonic clock.
 */
@NullMarked
package org.branchgraph.torture.check;

import org.jspecify.annotations.NullMarked;
