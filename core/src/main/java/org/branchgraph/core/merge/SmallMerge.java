package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.transaction.Transaction;

/** A merge in one strong transaction, which is given up as soon as it turns out too large. */
final class SmallMerge implements Outcome {
  private static final int RECORDS_MAX = 20_000;
  private static final int BYTES_MAX = 16 << 20;
  private static final long RELEASE_MILLIS = 30_000;

  private final Gateway gateway;
  private final MergeRequest request;
  private final SourcePin source;
  private final Deadline deadline;
  private final List<Version> writes = new ArrayList<>();
  private long records;
  private long bytes;

  SmallMerge(Gateway gateway, MergeRequest request, SourcePin source, Deadline deadline) {
    this.gateway = gateway;
    this.request = request;
    this.source = source;
    this.deadline = deadline;
  }

  static int recordsMax(MergeRequest request) {
    int asked = request.getPieceRecords();
    return asked > 0 ? Math.min(asked, RECORDS_MAX) : RECORDS_MAX;
  }

  /** Empty if the merge is too large. */
  Optional<MergeResult> into(int target) {
    try {
      return Optional.of(gateway.transactions().run(target, true, deadline, this::attempt));
    } catch (Failure failure) {
      if (isTooLarge()) {
        return Optional.empty();
      } else if (failure.kind() != Failure.Kind.OUTCOME_UNKNOWN) {
        // Else merges in the opposite direction would wait until the janitor had looked.
        gateway.lane().start(() -> source.release(0, gateway.lane().deadline(RELEASE_MILLIS)));
      }
      throw failure;
    }
  }

  private MergeResult attempt(Transaction tx) {
    writes.clear();
    records = 0;
    bytes = 0;
    Merge merge = new Merge(gateway, request, source.snapshot(), Side.of(tx), () -> deadline);
    // The snapshot moves on as it reads, so its stamp must not cap the base: the target's own
    // commits above that stamp would pass for changes of the source.
    MergeResult result =
        merge.decide(
            () -> Snapshots.view(gateway.catalog().view(), tx.branch(), Long.MAX_VALUE), 1, this);
    if (merge.isWanted()) {
      writes.forEach(tx::write);
      result = result.toBuilder().setStamp(tx.commit()).build();
    }
    source.release(merge.marks() ? result.getStamp() : 0, deadline);
    return result;
  }

  @Override
  public void write(Version version) {
    writes.add(version);
    count(version.getSerializedSize());
  }

  @Override
  public void keep(ByteString key) {
    count(key.size());
  }

  private void count(int size) {
    records++;
    bytes += size;
    if (isTooLarge()) {
      throw INVALID_ARGUMENT.because("the merge is too large for a transaction");
    }
  }

  private boolean isTooLarge() {
    return records > recordsMax(request) || bytes > BYTES_MAX;
  }
}
