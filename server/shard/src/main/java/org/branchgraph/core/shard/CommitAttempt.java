package org.branchgraph.core.shard;

import com.google.protobuf.UnknownFieldSet;
import it.unimi.dsi.fastutil.HashCommon;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Stamps;

/** One try at a commit. A new one starts only when the last is known to have failed. */
public record CommitAttempt(CommitId id, int number) {
  /** In a refusal, stands for every attempt. */
  public static final int ALL = Integer.MAX_VALUE;

  /** How long after it was sent a commit is admitted, and so how long refusals must be kept. */
  public static final long ADMISSION_WINDOW = 300 * Stamps.SECOND;

  /**
   * Each transaction numbers its attempts from a place of its own. So if a client gives two the
   * same id, the parts of one are not taken for the other's.
   */
  public static int beforeFirstOf(Claim claim) {
    return Long.hashCode(claim.getOwner()) >>> 2;
  }

  /** The place in the layer whose shard sees all commits that have this id checked. */
  public static long positionOf(CommitId id, int layer) {
    long hash = HashCommon.murmurHash3(id.getClient() + id.getSequence());
    return Keys.firstPosition(layer) | (hash >>> Integer.SIZE);
  }

  public static CommitAttempt of(CommitRequest request) {
    return new CommitAttempt(request.getId(), request.getAttempt());
  }

  /**
   * For an id from a client. It goes into log entries, which every replica must be able to parse,
   * and its refusal is found by equality.
   */
  public static CommitId withoutUnknownFields(CommitId id) {
    return id.getUnknownFields().isEmpty()
        ? id
        : id.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build();
  }

  /** For an attempt that cannot have committed below the stamp. */
  public Refusal refusal(Refusal.Effect effect, long since) {
    return Refusal.newBuilder()
        .setId(id)
        .setAttempt(number)
        .setSince(since)
        .setEffect(effect)
        .build();
  }

  /** With stamp 0, the decision to abort. */
  public Decision decided(long stamp) {
    return Decision.newBuilder().setId(id).setAttempt(number).setStamp(stamp).build();
  }
}
