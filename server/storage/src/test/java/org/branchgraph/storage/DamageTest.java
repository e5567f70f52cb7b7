package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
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
  void soIsOneThatTheDiskCannotOpenInAnyLanguage(@TempDir Path dir) throws IOException {
    Path file = unopenable(dir.resolve("000012.blob"));
    assertThat(
            List.of(
                "While open a file for random read: %s: Eingabe-/Ausgabefehler",
                "While opening a file for sequentially reading: %s: Bad message",
                "while stat a file for size: %s: La structure a besoin d'un nettoyage"))
        .map(text -> ioError(text.formatted(file)))
        .allMatch(Damage::is);
  }

  @Test
  void soIsSuchATableOfRecordsOrSuchAPointerToTheManifest(@TempDir Path dir) throws IOException {
    Path table = unopenable(dir.resolve("records-1.sst"));
    unopenable(dir.resolve("CURRENT"));

    assertThatThrownBy(
            () ->
                new SortedTable(
                    1, new LocalTableFolder(dir), table, new IndexCache(Arena.ofAuto(), 4096)))
        .matches(Damage::is);
    assertThatThrownBy(() -> Manifest.requireWhole(dir)).matches(Damage::is);
  }

  /** Java has no exception of its own for the error that this gives, as for a bad sector's. */
  private static Path unopenable(Path file) throws IOException {
    return Files.createSymbolicLink(file, file);
  }

  @Test
  void aWholeFileThatTheProcessCouldNotOpenIsNot(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("000012.blob"), "content");
    assertThat(List.of("Too many open files", "Keine Berechtigung", "Cannot allocate memory"))
        .map(cause -> ioError("While open a file for random read: " + file + ": " + cause))
        .noneMatch(Damage::is);
  }

  @Test
  void norIsOneWhoseFolderDoesNotOpenEither(@TempDir Path dir) {
    assertThat(Damage.isUnreadable(dir.resolve("unmounted/000012.blob"))).isFalse();
  }

  @Test
  void aDiskThatTakesNoWritesIsNotAndNorIsABug() {
    assertThat(Damage.is(ioError("While appending to file: 000013.sst: Input/output error")))
        .isFalse();
    assertThat(Damage.is(new InternalError("a bug"))).isFalse();
  }
}
