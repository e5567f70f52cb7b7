package org.branchgraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.branchgraph.raft.DamagedLogException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log ends before a batch that it had synced. */
class ShortLogTest {
  @TempDir Path dir;
  @TempDir Path otherVolume;

  @Test
  void theOnlyCopyIsRefusedUntilItsSegmentIsBack() throws IOException {
    LocalFolder folder = new LocalFolder(dir, Tallies.NONE, true);
    live(folder);
    live(folder);
    Path newest = dir.resolve("0000000002.wal");
    Path hidden = Files.move(newest, dir.resolve("hidden"));

    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> live(folder))
          .isInstanceOf(DamagedLogException.class)
          .hasMessageContaining("batch 1 of 2");
    }

    Files.move(hidden, newest);
    assertThatCode(() -> live(folder)).doesNotThrowAnyException();
  }

  @Test
  void aVolumeThatIsRolledBackIsFoundOutByTheTallyOutsideIt() throws IOException {
    Path tally = otherVolume.resolve("tally");
    LocalFolder folder = new LocalFolder(dir, new Tallies(null, tally, true), false);
    live(folder);
    assertThat(live(folder).isBroken()).isFalse();

    // Its later life, of which the volume keeps no trace.
    try (Wal later =
        open(
            new LocalFolder(
                otherVolume.resolve("later"),
                new Tallies(null, tally.resolveSibling("ahead"), true),
                false))) {
      for (int batch = 0; batch < 3; batch++) {
        later.sync(later.append(ByteBuffer.allocate(100)));
      }
    }
    Files.write(tally, Files.readAllBytes(tally.resolveSibling("ahead")));

    for (int start = 0; start < 2; start++) {
      assertThat(live(folder)).matches(Seal::isBroken);
    }
  }

  @Test
  void aTallyOnAVolumeThatTakesNoWritesStopsNothing() throws IOException {
    Path notes = Files.createDirectory(otherVolume.resolve("notes"));
    Tallies tallies = new Tallies(otherVolume.resolve("memory"), notes.resolve("tally"), false);
    try (Wal wal = open(new LocalFolder(dir, tallies, false))) {
      Files.delete(tallies.onDisk());
      Files.createSymbolicLink(tallies.onDisk(), notes.resolve("gone/tally"));

      wal.sync(wal.append(ByteBuffer.allocate(100)));
      wal.seal().renew();
    }

    assertThat(live(new LocalFolder(dir, tallies, false)).isBroken()).isFalse();
  }

  private static Seal live(LocalFolder folder) throws IOException {
    try (Wal wal = open(folder)) {
      wal.sync(wal.append(ByteBuffer.allocate(100)));
      return wal.seal();
    }
  }

  private static Wal open(LocalFolder folder) throws IOException {
    Wal wal = new Wal(folder, 1 << 16, 1, new Random());
    try {
      wal.recover((position, payload) -> {});
      return wal;
    } catch (IOException e) {
      wal.close();
      throw e;
    }
  }
}
