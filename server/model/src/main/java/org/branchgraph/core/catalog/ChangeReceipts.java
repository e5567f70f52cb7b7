package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on clients' {@linkplain ClientChange changes}. Discarding one also ends every ticket
 * as old as it, so no clock decides whether a copy acts twice.
 */
public final class ChangeReceipts {
  /** Keyed by the request's id, in hex. */
  public static final CatalogTable<Receipt> TABLE = new CatalogTable<>("receipt", Receipt.parser());

  /** The hour for which a change can be resolved, and the time that its call may have taken. */
  private static final long LIFETIME = 65 * 60 * Stamps.SECOND;

  /** Every node holds them on its heap, at some 250 bytes each. */
  private static final int KEPT_MAX = 50_000;

  /** A larger one, such as a refusal with its reason, counts as several. */
  private static final int PLAIN_BYTES = 128;

  private ChangeReceipts() {}

  /** Null if there never was a verdict on the request. */
  static @Nullable Receipt find(Catalog.Update update, long id, long begunIn) {
    if (begunIn < 0 || begunIn > update.version()) {
      throw INVALID_ARGUMENT.because("this cluster has issued no such ticket");
    }
    Receipt receipt = id == 0 ? null : update.get(TABLE, Long.toHexString(id));
    if (receipt == null && begunIn != 0 && begunIn <= CatalogScalar.RECEIPTS_DISCARDED.in(update)) {
      throw EXPIRED.because(
          "the change began so long ago that the cluster no longer knows whether it was made;"
              + " it will not be made now");
    }
    return receipt;
  }

  static Receipt keep(Catalog.Update update, long id, Receipt.Builder verdict, long now) {
    Receipt receipt = verdict.setVersion(update.version()).setIssuedAt(now).build();
    update.put(TABLE, Long.toHexString(id), receipt);
    return receipt;
  }

  /** Those that are too old or too many, oldest first. It takes a while. */
  public static List<Map.Entry<String, Receipt>> surplus(CatalogView catalog, Ages ages) {
    long oldest = ages.ago(LIFETIME);
    List<Map.Entry<String, Receipt>> all =
        catalog.rows(TABLE, "").entrySet().stream()
            .sorted(Comparator.comparingLong(row -> row.getValue().getVersion()))
            .toList();
    int excess = excessOf(all);
    return IntStream.range(0, all.size())
        .filter(i -> i < excess || all.get(i).getValue().getIssuedAt() < oldest)
        .mapToObj(all::get)
        .toList();
  }

  private static int excessOf(List<Map.Entry<String, Receipt>> oldestFirst) {
    int excess = oldestFirst.size();
    for (int room = KEPT_MAX; excess > 0 && room > 0; excess--) {
      room -= 1 + oldestFirst.get(excess - 1).getValue().getSerializedSize() / PLAIN_BYTES;
    }
    return excess;
  }

  /** Call it for the rows of {@link #surplus} in their order. */
  public static void discard(Catalog.Update update, Map.Entry<String, Receipt> seen) {
    if (seen.getValue().equals(update.get(TABLE, seen.getKey()))) {
      update.remove(TABLE, seen.getKey());
      long discarded = CatalogScalar.RECEIPTS_DISCARDED.in(update);
      CatalogScalar.RECEIPTS_DISCARDED.set(
          update, Math.max(discarded, seen.getValue().getVersion()));
    }
  }
}
