package org.branchgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.transport.Certificates;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineNotesTest {
  private static final String ADDRESS = "127.0.0.1:7401";

  @TempDir Path dir;

  @Test
  void aFormerMemberFoundsNoClusterWithTheSameCertificate() throws IOException {
    assertThat(notes("first").allowFounding()).isTrue();

    notes("first").noteMembership();

    assertThat(notes("first").allowFounding()).isFalse();
    assertThat(notes("second").allowFounding()).isTrue();
  }

  @Test
  void dataThatStartsAfreshHasATallyOfItsOwn() throws IOException {
    Path tally;
    try (DataFolder folder = DataFolder.open(dir.resolve("node"), ADDRESS)) {
      tally = notes("first").tallyOf(folder);
      assertThat(notes("second").tallyOf(folder)).exists().isEqualTo(tally);
      folder.distrust("old");
    }

    try (DataFolder folder = DataFolder.open(dir.resolve("node"), ADDRESS)) {
      assertThat(notes("first").tallyOf(folder)).exists().isNotEqualTo(tally);
    }
  }

  @Test
  void aNodeRunsWithoutNotesThatItCannotWrite() throws IOException {
    Files.createFile(dir.resolve("notes"));

    try (DataFolder folder = DataFolder.open(dir.resolve("node"), ADDRESS)) {
      assertThat(notes("first").tallyOf(folder)).isNull();
    }
  }

  private MachineNotes notes(String certificate) throws IOException {
    Files.writeString(dir.resolve(Certificates.NODE), certificate);
    return new MachineNotes(dir.resolve("notes"), dir, ADDRESS);
  }
}
