package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.SendChunksRequest;

/** Where one backup's chunks go in a repository. Any worker may call it. */
public interface Shelf {
  /** What a node needs to store chunks there. It is asked each time, since credentials expire. */
  SendChunksRequest directions();

  /** Stores a chunk that came to this process, and returns its key. */
  String store(ByteString chunk);

  /** These chunks of the request's first pieces are stored, by whomever. */
  void note(CutRequest request, List<CarriedChunk> stored);
}
