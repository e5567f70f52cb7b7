package org.branchgraph.core.merge.job;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogScalar;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.merge.Ending;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * How the merges ended that may have left no receipt in their targets: the stopped, the empty and
 * the large. Discarding an ending also ends every request that began before it was written.
 */
public final class Endings {
  /** Keyed by the request's hexadecimal id. */
  private static final CatalogTable<Ending> TABLE = new CatalogTable<>("merged", Ending.parser());

  /** They refuse the requests that do not say when they began. Every node has them on its heap. */
  private static final int SPENT_MAX = 10_000;

  private static final Ending SPENT =
      Ending.newBuilder()
          .setFailure(Failure.Kind.INVALID_ARGUMENT.name())
          .setReason("the request with this id was answered long ago; use a new id")
          .build();

  private Endings() {}

  public static @Nullable Ending of(CatalogView catalog, long requestId) {
    return catalog.get(TABLE, Long.toHexString(requestId));
  }

  public static void put(Catalog.Update update, long requestId, Ending ending) {
    update.put(TABLE, Long.toHexString(requestId), ending);
  }

  /** Null if the request may begin anew after this failure. */
  public static @Nullable Ending ifLasting(Failure failure) {
    return failure.isTransient() || failure.kind() == Failure.Kind.OUTCOME_UNKNOWN
        ? null
        : failed(failure).build();
  }

  /** It is final if the caller can be told so. Any other goes on asking, and may yet find room. */
  public static Ending withoutRoom(MergeRequest request, Failure refusal, long lackingBytes) {
    Ending.Builder ending = failed(refusal);
    return (request.getTakesRefusal() ? ending : ending.setLackingBytes(lackingBytes)).build();
  }

  public static boolean isFinalRefusal(Ending ending) {
    return ending.getFailure().equals(Failure.Kind.UNAVAILABLE.name()) && !ending.hasLackingBytes();
  }

  private static Ending.Builder failed(Failure failure) {
    return Ending.newBuilder().setFailure(failure.kind().name()).setReason(failure.getMessage());
  }

  /** The job's first ending stands. */
  public static void propose(Job.Builder job, @Nullable Ending ending) {
    if (ending != null && !job.hasEnding()) {
      job.setEnding(ending);
    }
  }

  /** Lets the request begin anew. */
  public static void retract(Catalog.Update update, long requestId) {
    update.remove(TABLE, Long.toHexString(requestId));
  }

  /** Whether the request has ended. It is refused if that can no longer be told. */
  public static boolean include(CatalogView catalog, MergeRequest request) {
    if (of(catalog, request.getRequestId()) != null) {
      return true;
    } else if (request.getBegunIn() >= CatalogScalar.ENDINGS_DISCARDED.in(catalog)) {
      return false;
    }
    throw request.getBegunIn() == 0
        ? Failure.Kind.INVALID_ARGUMENT.because(
            "the request does not say when it began, so it may be a late copy of one that was"
                + " answered; use a client of 0.4.1 or later, or set `begun_in`")
        : Failure.Kind.EXPIRED.because(
            "the request began so long ago that the cluster no longer knows whether it was"
                + " answered; look at the log, and run it again if need be");
  }

  /** Turns those from before the stamp into short refusals, and discards the oldest of these. */
  public static void expire(Catalog.Update update, long oldest) {
    CatalogView all = update.unguarded();
    List<Map.Entry<String, Ending>> old =
        all.rows(TABLE, "").entrySet().stream()
            .filter(row -> row.getValue().getAt() < oldest)
            .sorted(Comparator.comparingLong(row -> -row.getValue().getAt()))
            .toList();
    long discarded = 0;
    for (int i = 0; i < old.size(); i++) {
      String key = old.get(i).getKey();
      Ending ending = old.get(i).getValue();
      if (i >= SPENT_MAX) {
        discarded = Math.max(discarded, all.versionOf(TABLE, key));
        update.remove(TABLE, key);
      } else if (!ending.getReason().equals(SPENT.getReason())) {
        update.put(TABLE, key, SPENT.toBuilder().setAt(ending.getAt()).build());
      }
    }
    if (discarded > CatalogScalar.ENDINGS_DISCARDED.in(update)) {
      CatalogScalar.ENDINGS_DISCARDED.set(update, discarded);
    }
  }
}
