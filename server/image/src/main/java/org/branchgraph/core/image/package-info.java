/**
 * Images: compact copies of the links that forks inherit, so that a walk asks a few nodes a few
 * times.
 *
 * <p>Ids are hashed over the shards, so each level of a walk asks about as many nodes as it has
 * entities. An image has one list for each entity, of the types and far ends of its links in one
 * direction, at one fork point. It is cut into few <em>parts</em> by ranges of ids ({@code
 * Partition}), each in the memory of one node ({@code Holder}).
 *
 * <p>Take a walk upstream from {@code reach/7} in a fork. The gateway reads that reach's incoming
 * links in the fork's own layer, as always, and asks the holder for the inherited ones. The holder
 * walks on within its part, and sends every list that it passed. The gateway lays the fork's links
 * over those ({@code PatchedWalk}), and asks again only where they lead elsewhere ({@code Scout}).
 *
 * <p>The rule: <b>a list that a holder gives is the layer's at the reader's fork point, and all
 * else is read from the shards.</b> So a hub, a lost part or a missing chunk costs time only. For
 * forks at other stamps, an image has ever wider <em>windows</em> of stamps around its own, and
 * each list is marked with the first window in which it changes ({@code Widening}). Gateways learn
 * of a window only after all holders have its marks.
 *
 * <p>Gateways tell one node, the <em>keeper</em>, what they have missed ({@code Directory}). It has
 * an image built once that would have been cheaper ({@code KeptImage}). Nothing is stored or
 * logged.
 *
 * <p>A node keeps and holds images on one lane. Everything else belongs to the reader's lane.
 */
@NullMarked
package org.branchgraph.core.image;

import org.jspecify.annotations.NullMarked;
