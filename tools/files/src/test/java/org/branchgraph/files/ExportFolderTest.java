package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.files.export.ExportFolder;
import org.branchgraph.files.export.ExportMark;
import org.branchgraph.files.export.Exporter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export in parts is imported whole and alone, or not at all. */
class ExportFolderTest {
  @TempDir private Path dir;

  @Test
  void anExportIsRefusedBesideRowsThatItDidNotWrite() throws IOException {
    export(new Part(3, 3));
    MoreFiles.deleteRecursively(dir.resolve("out/marks"));

    for (Part part : List.of(new Part(1, 2), new Part(3, 3))) {
      assertThatThrownBy(() -> export(part)).hasMessageContainingAll("0003", "another folder");
    }
    assertThat(dir.resolve("out/marks")).doesNotExist();
  }

  @Test
  void rowsBesideThePartsAreNotImported() throws IOException {
    export(new Part(1, 2));
    export(new Part(2, 2));
    export(new Part(1, 2));
    assertThat(read("out/entities")).isEqualTo(2 * ExportFolder.PIECES);
    Files.createDirectory(dir.resolve("out/entities/0003"));
    Files.writeString(dir.resolve("out/entities/0003/part-00.jsonl"), "{\"id\":\"deleted\"}\n");

    assertThatThrownBy(() -> read("out/entities")).hasMessageContainingAll("0003", "no part");
  }

  @Test
  void noLinkHidesAMissingPart() throws IOException {
    export(new Part(1, 2));
    Files.createDirectory(dir.resolve("in"));
    Files.createSymbolicLink(dir.resolve("in/rows"), Path.of("../out/entities"));
    Files.createSymbolicLink(dir.resolve("chain"), Path.of("in/rows"));
    Files.createSymbolicLink(dir.resolve("latest"), Path.of("out"));
    List<String> ways = List.of("in", "in/rows", "chain", "chain/.", "latest/entities");
    for (boolean isOnAnotherDisk : List.of(false, true)) {
      if (isOnAnotherDisk) {
        Files.move(dir.resolve("out/entities"), dir.resolve("disk"));
        Files.createSymbolicLink(dir.resolve("out/entities"), dir.resolve("disk"));
      }
      for (String way : ways) {
        assertThatThrownBy(() -> read(way), way).hasMessageContaining("part 2/2");
      }
    }
    export(new Part(2, 2));

    for (String way : ways) {
      assertThat(read(way)).isEqualTo(2 * ExportFolder.PIECES);
      assertThat(ExportFolder.exportsAt(dir.resolve(way))).hasSize(1);
    }
  }

  @Test
  void onePartIsImportedOnlyIfItIsWhole() throws IOException {
    export(new Part(1, 2));
    assertThat(read("out/entities/0001")).isEqualTo(ExportFolder.PIECES);
    Files.delete(dir.resolve("out/entities/0001/part-07.jsonl"));

    assertThatThrownBy(() -> read("out/entities/0001")).hasMessageContaining("part 1/2");
  }

  private void export(Part part) throws IOException {
    var folder = new ExportFolder(dir.resolve("out"), 1, 7, part, Exporter.Format.JSONL);
    long bytes = 0;
    for (int piece = 0; piece < ExportFolder.PIECES; piece++) {
      String row = "{\"id\":\"%s-%s\"}\n".formatted(part.number(), piece);
      bytes += Files.size(Files.writeString(folder.entities(piece), row));
      Files.writeString(folder.links(piece), "");
    }
    new ExportMark(ExportFolder.PIECES, 0, bytes, 0).writeTo(folder.doneMark());
  }

  private int read(String folder) throws IOException {
    var options = new ImportOptions();
    options.entities = List.of(dir.resolve(folder));
    return Staged.of(options).entities().size();
  }
}
