package org.branchgraph.core.sync.chunk;

import com.google.protobuf.ByteString;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Stamps;

/**
 * Which of a fork's records both clusters look up in its parent, to notice a copy of the parent
 * that has drifted. Looking up all costs more than the rest of a sync. The sample differs with each
 * stamp, so repeated syncs probe other owners. It is part of the chunk format.
 */
public final class Probes {
  private static final int ONE_OWNER_IN = 32;

  private Probes() {}

  /** Removals and content are always looked up, since the parent decides whether they travel. */
  public static boolean includes(Version record, long stop) {
    ByteString key = record.getKey();
    Part part = Keys.part(key);
    return !record.hasValue()
        || part == Part.CONTENT
        || !part.isData()
        || (part.isOwned() && (Keys.hash(key) + (stop >> Stamps.ISSUER_BITS)) % ONE_OWNER_IN == 0);
  }

  /** For a trail of a run with one stop. */
  private static boolean includes(VersionTrail trail, long stop) {
    return !trail.versions().isEmpty() && includes(trail.versions().getLast(), stop);
  }

  /** The trail as a chunk's hash steps count it. */
  public static VersionTrail sampled(VersionTrail trail, long stop) {
    return includes(trail, stop) ? trail : new VersionTrail(trail.key(), null, trail.versions());
  }
}
