package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Manifest;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;

/** A chain is restored without one of its backups, whose files no later one needs. */
class SkippedBackupTest {
  @Test
  void isNamedUnlessAllBranchesWereBackedUpAgain() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          List<StoredChunk> chunks = new ArrayList<>();
          Manifest full = backUp(pair, "*", 0, chunks);
          pair.source.branch("main").forkAt("wet", full.getStamp());
          Manifest ofWet = backUp(pair, "wet", full.getStamp(), new ArrayList<>());
          Manifest ofMain = backUp(pair, "main", ofWet.getStamp(), chunks);
          assertThat(new Restore(chunks, List.of(full, ofMain)).skipped())
              .containsExactly(ofWet.getStamp());

          pair.source.client.deleteBranch("wet");
          Manifest ofAll = backUp(pair, "*", ofMain.getStamp(), chunks);
          assertThat(new Restore(chunks, List.of(full, ofMain, ofAll)).skipped()).isEmpty();
        });
  }

  private static Manifest backUp(Pair pair, String branch, long since, List<StoredChunk> chunks) {
    return pair.pump
        .backup(List.of(branch), since, m -> {}, (w, c) -> chunks.add(StoredChunk.of(c.bytes())))
        .manifest();
  }
}
