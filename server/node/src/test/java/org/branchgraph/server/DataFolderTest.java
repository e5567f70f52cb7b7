package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
  private static final String ADDRESS = "127.0.0.1:7401";

  @TempDir Path dir;

  @Test
  void refusesAnUnknownFormat() throws IOException {
    Files.writeString(dir.resolve("node.properties"), "format=7\naddress=" + ADDRESS);
    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(dir, ADDRESS))
        .withMessageContaining("format 7");
    assertThat(dir.resolve("data")).doesNotExist();
  }

  @Test
  void raisesAnOlderFormatOnlyInItsOwnFolder() throws IOException {
    Path description = dir.resolve("node.properties");
    Files.writeString(description, "format=1\naddress=" + ADDRESS);
    assertThatIOException().isThrownBy(() -> DataFolder.open(dir, "127.0.0.1:7411"));
    assertThat(description).content().contains("format=1");

    DataFolder.open(dir, ADDRESS).close();
    assertThat(description).content().contains("format=5", ADDRESS);
  }

  @Test
  void anUpgradeThatIsRefusedLeavesTheOlderFormat() throws IOException {
    Path description =
        Files.writeString(dir.resolve("node.properties"), "format=1\naddress=" + ADDRESS);
    Files.createFile(Files.createDirectories(dir.resolve("data/store")).resolve("000009.sst"));

    assertThatIOException()
        .isThrownBy(
            () ->
                DataFolder.open(
                    dir,
                    ADDRESS,
                    old -> {
                      throw new IOException("no room");
                    }));

    assertThat(description).content().contains("format=1");
  }

  @Test
  void refusesAnotherNodesFolder() throws IOException {
    DataFolder.open(dir, ADDRESS).close();
    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(dir, "127.0.0.1:7411"))
        .withMessageContaining(ADDRESS);
  }

  @Test
  void leavesAFolderOfOtherFilesAlone() throws IOException {
    Files.writeString(dir.resolve("thesis.txt"), "");
    assertThatIOException().isThrownBy(() -> DataFolder.open(dir, ADDRESS));
    assertThat(dir.toFile().list()).containsExactly("thesis.txt");
  }

  @Test
  void takesAFolderThatWasEmptiedBeforeItsNodeStopped() throws IOException {
    Path own = dir.resolve("node");
    try (DataFolder folder = DataFolder.open(own, ADDRESS)) {
      Files.move(own, dir.resolve("old-disk"));
      Files.createDirectory(own);
      folder.noteStopping();
    }

    DataFolder.open(own, ADDRESS).close();

    assertThat(own.resolve("stopping")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"store/000009.sst", "log/0000000001.wal"})
  void halfOfTheDataIsDamage(String left) throws IOException {
    try (DataFolder folder = DataFolder.open(dir, ADDRESS)) {
      folder.requireStoreAndLog();
      Files.createFile(dir.resolve("data").resolve(left));

      assertThatIOException().isThrownBy(folder::requireStoreAndLog).matches(Emergencies::isDamage);
    }
  }

  @Test
  void keepsDamagedDataAsideAndStartsEmpty() throws IOException {
    try (DataFolder folder = DataFolder.open(dir, ADDRESS)) {
      Files.writeString(folder.log().resolve("segment"), "entries");
      folder.distrust("bad checksum");
    }
    try (DataFolder folder = DataFolder.open(dir, ADDRESS)) {
      assertThat(folder.log()).isEmptyDirectory();
      assertThat(dir).isDirectoryRecursivelyContaining("glob:**/set-aside-*/log/segment");
    }
  }
}
