package org.branchgraph.pump;

import java.util.List;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.CutRequest;

/** A way from the source to where its chunks go. Any worker may use it. */
@FunctionalInterface
interface Carriage {
  /** Delivers the first chunk of each of the first pieces, and of at least one. */
  List<CarriedChunk> carry(CutRequest request, Destination to);
}
