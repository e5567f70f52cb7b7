package org.branchgraph.core.merge.base;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * The results of one source's recent merges, kept in the target by the merges' own commits. A
 * request that is sent again finds nothing left to merge, and must not say that it changed nothing.
 *
 * <p>A request has no date, and the network may deliver a copy at any time. So its id stays for
 * good, after its result has gone.
 */
public final class MergeReceipts {
  /** Far longer than any client goes on trying. */
  public static final long LIFETIME = 600 * Stamps.SECOND;

  private final long requestId;
  private final boolean isSpent;
  private final int source;
  private final List<Version> stored;

  public MergeReceipts(MergeSide target, int source, long requestId) {
    this.source = source;
    this.requestId = requestId;
    List<List<Version>> read =
        target.read(
            List.of(
                Spans.of(Keys.of(Keys.ROOT, Part.MERGED, nameFor(source))),
                Spans.of(spent(key(source, requestId)))));
    stored = read.getFirst();
    isSpent = !read.getLast().isEmpty();
  }

  private static String nameFor(int source) {
    return "receipts of " + source;
  }

  /** Changes nothing, but conflicts with every merge from the source that is under way. */
  static Version fence(int source) {
    return Records.tombstone(Keys.of(Keys.ROOT, Part.MERGED, nameFor(source), "fence"));
  }

  public @Nullable MergeResult find() {
    for (Version receipt : stored) {
      if (receipt.getKey().equals(key(source, requestId))) {
        MergeResult result = Protos.parse(MergeResult.parser(), receipt.getValue());
        return result.toBuilder().setStamp(receipt.getStamp()).build();
      }
    }
    if (isSpent) {
      throw Failure.Kind.INVALID_ARGUMENT.because(
          "the request with this id was carried out long ago; give a new request a new id");
    }
    return null;
  }

  private static ByteString spent(ByteString receipt) {
    return Keys.of(Keys.ROOT, Part.MERGED, "spent requests", Keys.rest(receipt).getLast());
  }

  /** The records that add one receipt, and leave only the ids of those that nobody will ask for. */
  public List<Version> issue(MergeResult result, Catalog catalog, Clock clock) {
    long oldest = Ages.now(catalog, clock).ago(LIFETIME);
    List<Version> records = Lists.newArrayList(of(source, requestId, result));
    for (Version old : Iterables.filter(stored, each -> each.getStamp() < oldest)) {
      records.add(Records.tombstone(old.getKey()));
      records.add(Records.of(spent(old.getKey()), ByteString.EMPTY));
    }
    return records;
  }

  public static Version of(int source, long requestId, MergeResult result) {
    return Records.of(key(source, requestId), result);
  }

  private static ByteString key(int source, long requestId) {
    return Keys.of(Keys.ROOT, Part.MERGED, nameFor(source), Long.toHexString(requestId));
  }
}
