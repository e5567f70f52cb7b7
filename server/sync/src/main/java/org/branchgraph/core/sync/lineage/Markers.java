package org.branchgraph.core.sync.lineage;

import com.google.protobuf.ByteString;
import java.util.Locale;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.commits.MergeNotes;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;

/**
 * The records that say how far a branch has been merged into the one that has them. They travel
 * with its data, so a copy knows what it holds.
 */
public final class Markers {
  /** Merges' receipts lie among them. */
  public static final Span ALL = Spans.of(Keys.of(Keys.ROOT, Part.MERGED));

  /**
   * Those that were written before chunk format 2. They are keyed by an id of up to ten digits that
   * only their own cluster understands, and shorter keys sort first.
   */
  public static final Span LOCAL =
      Spans.between(
          Keys.of(Keys.ROOT, Part.MERGED, "0"), Keys.of(Keys.ROOT, Part.MERGED, "0".repeat(11)));

  /** No marker, since it has two texts. It lies outside {@link #LOCAL}, and begins no other key. */
  private static final ByteString UNCHANGED =
      Keys.of(Keys.ROOT, Part.MERGED, "unchanged commits", "");

  private Markers() {}

  /**
   * Stands in a copy for a commit that left no change. It decides a merge's bases as any other
   * does.
   */
  public static Version unchangedAt(long stamp) {
    return Records.of(UNCHANGED, ByteString.EMPTY).toBuilder().setStamp(stamp).build();
  }

  public static ByteString key(GlobalBranch branch) {
    return Keys.of(
        Keys.ROOT,
        Part.MERGED,
        String.format(Locale.ROOT, "%016x.%x", branch.cluster(), branch.id()));
  }

  public static Version of(GlobalSnapshot merged) {
    return Records.of(key(GlobalBranch.of(merged)), merged);
  }

  public static boolean isMarker(ByteString key) {
    return travels(key) && !MergeNotes.isNote(key);
  }

  /** Whether it is a marker or a merge's note. */
  public static boolean travels(ByteString key) {
    return Keys.part(key) == Part.MERGED
        && Keys.countTexts(key) == 1
        && Keys.entity(key).equals(Keys.ROOT);
  }

  /** The snapshot that was merged. */
  public static GlobalSnapshot read(Version marker, Descents descents) {
    GlobalSnapshot merged = Protos.parse(GlobalSnapshot.parser(), marker.getValue());
    return merged.getCluster() == 0 ? descents.name(merged.getBranch(), merged.getStamp()) : merged;
  }
}
