package org.branchgraph.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder of a repository has been moved to another disk, and a link left in its place. */
class LinkedFoldersTest {
  @Test
  void itsObjectsAreListedAndOutlastTheRemovalOfOne(@TempDir Path root, @TempDir Path elsewhere)
      throws IOException {
    Files.createSymbolicLink(root.resolve("indexes"), elsewhere);
    ObjectStore store = new FolderStore(root);
    store.put("indexes/old", new byte[1]);
    store.put("indexes/new", new byte[1]);
    store.delete("indexes/old");
    assertThat(store.list("indexes/")).map(ObjectStore.Listed::key).containsExactly("indexes/new");
  }
}
