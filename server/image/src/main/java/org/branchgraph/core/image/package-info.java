/**
 * Images: compact copies of what forks inherit, in the memory of a few nodes.
 *
 * <p>Ids are hashed over the shards. So a fork's misses each wake another node, and each level of a
 * walk asks about as many nodes as it has entities. An image has a layer at one stamp, in few
 * <em>parts</em>, each on one node ({@code Holder}). An image of entities has their records ({@code
 * RowFormat}), and an image of links one list of neighbours for each entity ({@code LinkChunk}).
 *
 * <p>Take a fork of {@code main}. To set a prop of {@code reach/7}, its gateway finds in the {@code
 * EntityRoster} that the reach exists. To read it, the gateway asks the holder of its hash,
 * together with the lane's other misses ({@code EntityReads}). To walk upstream from it, the
 * gateway asks the holder of its id, which walks on within its part and sends every list that it
 * passed. The gateway lays the fork's links over those ({@code PatchedWalk}), and asks again only
 * where they lead elsewhere ({@code Scout}).
 *
 * <p>An image of links is first cut by ids. If neighbours' ids are unrelated, a deep walk then
 * changes parts at every level, and the image is copied into {@code DepthFirstOrder}.
 *
 * <p>The rule: <b>what a holder gives is the layer's at the reader's stamp, and all else is read
 * from the shards.</b> So a hub or a lost part costs time only. For forks at other stamps, an image
 * has ever wider <em>windows</em> of stamps around its own, and an entity is marked with the first
 * window in which it changes. Gateways learn of a window only after all holders have its marks
 * ({@code KeptImage}).
 *
 * <p>Gateways tell one node what they have missed ({@code Directory}). That {@code ImageController}
 * has an image built once that would have been cheaper, or before a night ({@code Preparation}).
 * Nothing is stored or logged. If the keeper falls silent, the holders call another, which gives
 * their parts a name of its own ({@code Orphan}). Two keepers can share a part, since marks only
 * add up.
 *
 * <p>A node keeps images and fills its parts on one lane. Any thread may read a sealed part.
 * Everything else belongs to the reader's lane.
 */
@NullMarked
package org.branchgraph.core.image;

import org.jspecify.annotations.NullMarked;
