package org.branchgraph.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.core.runtime.Stamps.SECOND;

import java.time.Instant;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Stamps;
import org.junit.jupiter.api.Test;

class AgesTest {
  private static final long HOUR = 3600 * SECOND;
  private static final long START = 1000 * HOUR;

  private Edition catalog = Edition.EMPTY;

  @Test
  void manyGapsNeverAgeAnythingAndKeepATimeToLiveExact() {
    change(update -> Figure.RETENTION.set(update, 24 * HOUR));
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
    change(update -> Figure.RETENTION.set(update, 24 * HOUR));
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
      change(update -> new WallTimes(update).record(update, from, offset));
    }
    WallTimes times = new WallTimes(catalog);

    long stamp = START + 5 * HOUR + 60 * SECOND;
    long shown = Stamps.toUnixMillis(stamp + 25 * HOUR - 5 * SECOND);
    assertThat(times.toUnixMillis(stamp)).isEqualTo(shown);
    assertThat(times.stampAt(Instant.ofEpochMilli(shown))).isEqualTo(stamp);
    Instant skipped = Instant.ofEpochMilli(Stamps.toUnixMillis(START + 10 * HOUR));
    assertThat(times.stampAt(skipped)).isEqualTo(START + 5 * HOUR);
  }

  private void change(Consumer<Catalog.Update> body) {
    Draft draft = new Draft(catalog);
    body.accept(draft);
    catalog = catalog.with(catalog.version() + 1, draft.toAmendment(1).getChangesList());
  }
}
