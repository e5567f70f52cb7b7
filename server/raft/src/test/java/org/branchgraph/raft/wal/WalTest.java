package org.branchgraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.raft.DamagedLogException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalTest {
  @TempDir Path folder;
  private final List<Integer> recovered = new ArrayList<>();

  @Test
  void keepsWhatConcurrentWritersSyncedAndNothingElse() throws IOException {
    try (Wal wal = open()) {
      IntStream.range(0, 400).parallel().forEach(i -> write(wal, i, 50_000));
      wal.append(record(-1, 10));
    }
    open().close();
    assertThat(recovered)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 400).boxed().toList());
  }

  @Test
  void noSegmentIsLaidOutWhileBatchesAreLarge() throws IOException {
    try (Wal wal = open()) {
      write(wal, 0, 1 << 20);
      wal.prepareSpares();
      for (int i = 1; i < 40; i++) {
        write(wal, i, 1 << 20);
        assertThat(wal.lacksSpares()).isFalse();
      }
      for (int i = 40; i < 600; i++) {
        write(wal, i, 20_000);
      }
      assertThat(wal.lacksSpares()).isTrue();
    }
    open().close();
    assertThat(recovered).hasSize(600).isSorted();
  }

  @Test
  void aTornLastWriteIsDroppedAndTheLogGoesOn() throws IOException {
    long torn;
    try (Wal wal = open()) {
      write(wal, 1, 100);
      torn = wal.append(record(2, 10_000));
      write(wal, 3, 100);
    }
    flip(torn + 5000);
    try (Wal wal = open()) {
      assertThat(recovered).containsExactly(1);
      write(wal, 4, 100);
    }
    open().close();
    assertThat(recovered).containsExactly(1, 4);
  }

  @Test
  void theLastBatchSurvivesTheReadingOfALaterSegmentThatHasNone() throws IOException {
    int whole = 0;
    long torn;
    try (Wal wal = open()) {
      while (wal.headSegment() < 4) {
        write(wal, whole++, 1 << 20);
      }
      torn = wal.append(record(-1, 8_000_000));
      wal.sync(torn);
    }
    flip(torn + 5000);
    open().close();
    open().close();
    assertThat(recovered).containsExactlyElementsOf(IntStream.range(0, whole).boxed().toList());
  }

  @Test
  void theLastBatchIsWrittenAgainSinceItsSyncMayHaveFailed() throws IOException {
    try (Wal wal = open()) {
      write(wal, 1, 100);
      write(wal, 2, 10_000);
    }
    byte[] cached = Files.readAllBytes(segment(1));
    try (Wal wal = new Wal(folder)) {
      // Recovery has seen the batch, and then the kernel drops a page that never reached the disk.
      wal.recover(
          (position, payload) -> {
            if (payload.getInt() == 2) {
              flip(position + 5000);
            }
          });
    }
    assertThat(segment(1)).hasBinaryContent(cached);
  }

  @Test
  void anyFlippedByteBeforeTheLastWriteIsCorruption() throws IOException {
    long last;
    try (Wal wal = open()) {
      write(wal, 1, 4);
      write(wal, 2, 4);
      last = write(wal, 3, 4) - WriteBatch.HEADER_BYTES;
    }
    for (long at = Wal.position(1, 0); at < last; at++) {
      flip(at);
      assertThatThrownBy(this::open).isInstanceOf(DamagedLogException.class);
      flip(at);
    }
  }

  @Test
  void aLossAtTheEndOfAnEarlierSegmentIsCorruption() throws IOException {
    long lost;
    try (Wal wal = open()) {
      write(wal, 1, 100);
      lost = write(wal, 2, Wal.SEGMENT_BYTES);
      write(wal, 3, 100);
    }
    flip(lost + 50);
    assertThatThrownBy(this::open).isInstanceOf(DamagedLogException.class);
  }

  @Test
  void aRecordThatRotsWhileTheLogIsOpenIsNotReturned() throws IOException {
    try (Wal wal = open()) {
      long position = write(wal, 1, 100);
      assertThat(wal.read(position)).isEqualTo(record(1, 100));
      flip(position + 50);
      assertThatThrownBy(() -> wal.read(position)).isInstanceOf(DamagedLogException.class);
    }
  }

  @Test
  void aReusedSegmentShowsNothingOfItsFormerLife() throws IOException {
    List<Integer> kept = new ArrayList<>();
    try (Wal wal = open()) {
      for (int i = 0; i < 42; i++) {
        if (i % 8 == 0) {
          wal.releaseBefore(wal.headSegment());
          kept.clear();
        }
        write(wal, i, 1 << 20);
        kept.add(i);
      }
    }
    open().close();
    assertThat(recovered).isEqualTo(kept);
  }

  @Test
  void anUnknownFormatIsRefusedButNotCalledDamage() throws IOException {
    try (Wal wal = open()) {
      write(wal, 1, 100);
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment(1)));
    bytes.putInt(4, Segment.FORMAT_VERSION + 1).putInt(12, Disk.checksum(bytes.array(), 0, 12));
    Files.write(segment(1), bytes.array());
    assertThatThrownBy(this::open)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("log format 2");
  }

  private Wal open() throws IOException {
    recovered.clear();
    Wal wal = new Wal(folder);
    try {
      wal.recover((position, payload) -> recovered.add(payload.getInt()));
    } catch (IOException e) {
      wal.close();
      throw e;
    }
    return wal;
  }

  private static ByteBuffer record(int id, int bytes) {
    return ByteBuffer.allocate(bytes).putInt(0, id);
  }

  private static long write(Wal wal, int id, int bytes) {
    long position = wal.append(record(id, bytes));
    wal.sync(position);
    return position;
  }

  private Path segment(int number) {
    return folder.resolve("%010d.wal".formatted(number));
  }

  private void flip(long position) throws IOException {
    Path path = segment(Wal.segmentOf(position));
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer one = Disk.read(file, (int) position, 1);
      Disk.write(file, (int) position, one.put(0, (byte) ~one.get(0)));
    }
  }
}
