package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.branchgraph.api.Manifest;
import org.branchgraph.cli.sync.BackupCommand;
import org.junit.jupiter.api.Test;

class BackupCommandTest {
  @Test
  void aClockThatIsAheadDoesNotAgeBackups() {
    Instant right = Instant.parse("2030-01-31T00:00:00Z");
    Instant ahead = right.plus(Duration.ofDays(365));

    assertThat(expiry(ahead, right))
        .isEqualTo(expiry(right, ahead))
        .isEqualTo("2030-01-01T00:00:00Z");
  }

  private static Instant expiry(Instant command, Instant cluster) {
    return BackupCommand.expiry(
        Duration.ofDays(30),
        command,
        Manifest.newBuilder().setUnixMillis(cluster.toEpochMilli()).build());
  }
}
