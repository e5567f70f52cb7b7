package org.branchgraph.core.catalog;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Records in the catalog that some shards may have lost commits. However that came about, the same
 * follows: branches are quarantined, syncs and mirrors build on nothing that is lost, and every
 * node and client forgets what it has cached.
 */
public final class Losses {
  /**
   * What a shard has left.
   *
   * @param wholeUntil it has every commit up to this stamp
   * @param lastCommit it has none above this one
   * @param isCut it goes on from a replica that is likely to have been behind
   */
  public record Remnant(long wholeUntil, long lastCommit, boolean isCut) {
    /** Nothing is known of what it has above that stamp. */
    public static Remnant atLeast(long wholeUntil) {
      return new Remnant(wholeUntil, Long.MAX_VALUE, false);
    }
  }

  private Losses() {}

  /** For running shards, each of which is found to lack something above its stamp. */
  public static void recordFound(
      Catalog.Update update, Map<Shard, Long> wholeUntil, long now, RandomGenerator random) {
    if (!wholeUntil.isEmpty()) {
      RevivalLog.add(update, RevivalLog.newRecord(random).build());
      record(update, Maps.transformValues(wholeUntil, Remnant::atLeast), now, update::put);
    }
  }

  /**
   * The caller adds a revival to the {@link RevivalLog}.
   *
   * @param announce stores a branch, and has its shards told whether it lives
   */
  public static void record(
      Catalog.Update update,
      Map<Shard, Remnant> left,
      long now,
      Consumer<Branch.Builder> announce) {
    if (left.isEmpty()) {
      return;
    }
    Map<Shard, Long> kept = new LinkedHashMap<>(Maps.transformValues(left, Remnant::wholeUntil));
    CatalogScalar.REVIVALS.set(update, CatalogScalar.REVIVALS.in(update) + 1);
    LostCommits.after(update, kept);
    RevivedMirrors.mark(update, kept, now);
    new KeptStamps(update, left, announce).quarantine();
  }
}
