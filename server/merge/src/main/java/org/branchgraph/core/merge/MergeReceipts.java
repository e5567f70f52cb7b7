package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * The results of one source's recent merges, kept in the target by the merges' own commits. A
 * request that is sent again finds nothing left to merge, and must not say that it changed nothing.
 */
final class MergeReceipts {
  /** Far longer than any client goes on trying. */
  static final long LIFETIME = 600 * Stamps.SECOND;

  private final int source;
  private final List<Version> stored;

  MergeReceipts(MergeSide target, int source) {
    this.source = source;
    stored =
        target.read(List.of(Spans.of(Keys.of(Keys.ROOT, Part.MERGED, nameFor(source))))).getFirst();
  }

  private static String nameFor(int source) {
    return "receipts of " + source;
  }

  /** Changes nothing, but conflicts with every merge from the source that is under way. */
  static Version fence(int source) {
    return Records.tombstone(Keys.of(Keys.ROOT, Part.MERGED, nameFor(source), "fence"));
  }

  @Nullable MergeResult find(long requestId) {
    for (Version receipt : stored) {
      if (receipt.getKey().equals(key(source, requestId))) {
        MergeResult result = Protos.parse(MergeResult.parser(), receipt.getValue());
        return result.toBuilder().setStamp(receipt.getStamp()).build();
      }
    }
    return null;
  }

  /** The records that add one receipt and remove those that nobody will ask for. */
  List<Version> issue(long requestId, MergeResult result, Ages ages) {
    return Stream.concat(
            Stream.of(of(source, requestId, result)),
            stored.stream()
                .filter(old -> old.getStamp() < ages.ago(LIFETIME))
                .map(old -> Records.tombstone(old.getKey())))
        .toList();
  }

  static Version of(int source, long requestId, MergeResult result) {
    return Records.of(key(source, requestId), result);
  }

  private static ByteString key(int source, long requestId) {
    return Keys.of(Keys.ROOT, Part.MERGED, nameFor(source), Long.toHexString(requestId));
  }
}
