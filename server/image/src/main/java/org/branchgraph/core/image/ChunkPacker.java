package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import org.branchgraph.core.graph.Page;

/** Turns the entities of one scan into a chunk for each part. They come in the order of hashes. */
interface ChunkPacker {
  /** Takes all of one entity's live records. */
  void add(Page entity);

  /** The scan has passed over the entities with this hash. */
  void omit(long hash);

  ByteString chunk(int part);
}
