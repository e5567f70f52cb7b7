package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

class DamageTest {
  private static RocksDBException ioError(String state) {
    return new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.None, state));
  }

  @Test
  void aSectorThatCannotBeReadIsDamage() {
    assertThat(ioError("While pread offset 0 len 812: 000012.sst: Input/output error"))
        .matches(Damage::is);
  }

  @Test
  void soIsAFileThatIsGone(@TempDir Path dir) throws IOException {
    NativeLibrary.load(dir);
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      assertThatThrownBy(() -> reader.open(dir.resolve("000012.sst").toString()))
          .matches(Damage::is);
    }
  }

  @Test
  void soIsOneThatTheDiskCannotOpen() {
    assertThat(
            List.of(
                ioError("While open a file for random read: 000012.blob: Input/output error"),
                ioError("While opening a file for sequentially reading: CURRENT: Bad message"),
                ioError("while stat a file for size: 000012.sst: Structure needs cleaning")))
        .allMatch(Damage::is);
  }

  @Test
  void aWholeFileThatTheProcessMayNotOpenIsNot() {
    assertThat(List.of("Too many open files", "Permission denied", "Cannot allocate memory"))
        .map(cause -> ioError("While open a file for random read: 000012.blob: " + cause))
        .noneMatch(Damage::is);
  }

  @Test
  void aDiskThatTakesNoWritesIsNotAndNorIsABug() {
    assertThat(Damage.is(ioError("While appending to file: 000013.sst: Input/output error")))
        .isFalse();
    assertThat(Damage.is(new InternalError("a bug"))).isFalse();
  }
}
