package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import org.branchgraph.core.graph.Version;

/** Takes what a merge decides. No key is written twice. */
interface Outcome {
  void write(Version version);

  /** The target keeps this record as it is; had it been another, the merge might differ. */
  void keep(ByteString key);
}
