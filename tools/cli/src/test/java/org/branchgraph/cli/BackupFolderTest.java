package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.branchgraph.api.Manifest;
import org.branchgraph.cli.sync.BackupFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
  @Test
  void manifestIsReadableByItsOwnerOnly(@TempDir Path folder) throws IOException {
    Manifest manifest = Manifest.newBuilder().setStamp(1).build();
    new BackupFolder(folder).write(manifest);

    assertThat(new BackupFolder(folder).manifest()).contains(manifest);
    assertThat(Files.getPosixFilePermissions(folder.resolve("manifest")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
