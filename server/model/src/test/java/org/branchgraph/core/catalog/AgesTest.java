package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.core.runtime.Stamps.SECOND;

import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.junit.jupiter.api.Test;

class AgesTest {
  private static final long HOUR = 3600 * SECOND;
  private static final long START = 1000 * HOUR;

  private CatalogSnapshot catalog = CatalogSnapshot.EMPTY;

  @Test
  void manyGapsNeverAgeAnythingAndKeepATimeToLiveExact() {
    change(update -> CatalogScalar.RETENTION.set(update, 24 * HOUR));
    change(update -> Ages.beat(update, START));
    Branch mortal = Ages.at(catalog, START).expireIn(HOUR, Branch.newBuilder()).build();
    long now = START;
    for (int stops = 1; stops <= 300; stops++) {
      long restart = now + HOUR;
      change(update -> Ages.beat(update, restart));
      change(update -> Ages.beat(update, restart + 5 * SECOND));
      now = restart + 5 * SECOND;

      Ages ages = Ages.at(catalog, now);
      assertThat(ages.ago(stops * 5 * SECOND + 1)).isEqualTo(START - 1);
      assertThat(ages.before(restart - SECOND, (stops - 1) * 5 * SECOND + 1)).isEqualTo(START - 1);
      assertThat(ages.ago(SECOND)).isEqualTo(now - SECOND);
      assertThat(ages.expiry(mortal) - now).isEqualTo(HOUR - stops * 5 * SECOND);
    }
  }

  @Test
  void aCatalogWithoutHeartbeatsWasLastSeenARetentionAfterItsHorizon() {
    change(update -> CatalogScalar.RETENTION.set(update, 24 * HOUR));
    change(update -> update.raiseHorizon(START));

    assertThat(Ages.at(catalog, START + 500 * HOUR).ago(24 * HOUR)).isEqualTo(START);
  }

  @Test
  void aCopyThatKnowsNoTimeCallsNothingOld() {
    assertThat(Ages.at(catalog, START).ago(SECOND)).isZero();
  }

  @Test
  void aJumpOfTheWallClocksOutlastsTheSmallStepsOfADrift() {
    for (int step = 0; step < 1000; step++) {
      long from = START + step * HOUR;
      long offset = step < 5 ? (step + 1) * SECOND : 25 * HOUR - step * SECOND;
      change(update -> new WallTimes(update).record(update, from, from, offset));
    }
    WallTimes times = new WallTimes(catalog);

    long stamp = START + 5 * HOUR + 60 * SECOND;
    long shown = Stamps.toUnixMillis(stamp + 25 * HOUR - 5 * SECOND);
    assertThat(times.toUnixMillis(stamp)).isEqualTo(shown);
    assertThat(times.stampAt(Instant.ofEpochMilli(shown))).isEqualTo(stamp);
    Instant skipped = Instant.ofEpochMilli(Stamps.toUnixMillis(START + 10 * HOUR));
    assertThatThrownBy(() -> times.stampAt(skipped)).hasMessageContaining("jumped");
  }

  @Test
  void aTimeInDaysOfDriftAtChangingRatesIsRightOrRefused() {
    Random random = new Random(7);
    NavigableMap<Long, Long> shownAt = new TreeMap<>();
    long offset = 0;
    long step = 0;
    for (long stamp = START; stamp < START + 30 * HOUR; stamp += 2 * SECOND) {
      step = random.nextInt(2000) == 0 ? random.nextLong(-20, 20) * Stamps.MILLISECOND : step;
      offset += step;
      long now = stamp;
      long measured = offset + random.nextLong(5 * Stamps.MILLISECOND);
      WallTimes times = new WallTimes(catalog);
      if (times.errorOf(measured) != 0) {
        change(update -> times.record(update, now - 2 * SECOND, now, measured));
      }
      shownAt.put(stamp, stamp + offset);
    }
    WallTimes times = new WallTimes(catalog);
    int refused = 0;
    for (Map.Entry<Long, Long> each : shownAt.entrySet()) {
      try {
        long found = times.stampAt(Instant.ofEpochMilli(Stamps.toUnixMillis(each.getValue())));
        assertThat((found - each.getKey()) / Stamps.MILLISECOND).isBetween(-50L, 50L);
      } catch (Failure failure) {
        refused++;
      }
    }
    assertThat(refused).isLessThan(shownAt.size() / 100);
  }

  private void change(Consumer<Catalog.Update> body) {
    Draft draft = new Draft(catalog);
    body.accept(draft);
    catalog = catalog.with(catalog.version() + 1, draft.toAmendment(1).getChangesList());
  }
}
