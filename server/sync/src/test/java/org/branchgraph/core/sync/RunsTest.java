package org.branchgraph.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import org.branchgraph.api.Run;
import org.branchgraph.core.sync.lineage.Runs;
import org.junit.jupiter.api.Test;

class RunsTest {
  @Test
  void runKeepsItsNameWhenAClientReordersItsMaps() {
    Run planned = Run.newBuilder().putGivenUp(1, 2).putGivenUp(3, 4).build();
    Run reordered = Run.newBuilder().putGivenUp(3, 4).putGivenUp(1, 2).build();

    assertThat(Runs.fingerprint(reordered)).isEqualTo(Runs.fingerprint(planned));
  }

  @Test
  void plannedRunHasTheNameThatEarlierReleasesStored() {
    Run planned = Run.newBuilder().putInheritedUntil(-1, 2).putInheritedUntil(3, 4).build();
    byte[] hash = Hashing.xxh3_128().hashBytesTo128Bits(planned.toByteArray()).toByteArray();

    assertThat(Runs.fingerprint(planned)).isEqualTo(HexFormat.of().formatHex(hash));
  }
}
