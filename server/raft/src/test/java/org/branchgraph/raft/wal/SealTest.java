package org.branchgraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The folder {@code node} is saved as {@code old}, written to, and handled with ordinary tools. */
@Isolated("a child process briefly holds the sockets that other tests have just closed")
class SealTest {
  private static final String SAVE = "cp -a node old";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a old/. node",
        "cp -r old/. node",
        "tar -cf - -C old . | tar -xf - -C node",
        "tar -cf - -C old . | tar -xmf - -C node --overwrite",
        "rm node/log/*; cp -a old/log/* node/log",
        "rm -r node; mv old node",
        "rm -r node; cp -r old node; rm node/log/seal-*",
        "rm node/log/seal-*; cp -a old/log/*.wal old/log/synced node/log",
        "rm node/log/*; cp old/log/*.wal node/log",
        "cp old/log/*.wal node/log",
        "cp -a old/log/*.wal old/log/synced node/log"
      })
  void aRestoreIsSeenHoweverFewWritesItLoses(String restore) throws Exception {
    try (Wal wal = open()) {
      write(wal);
      shell(SAVE);
      write(wal);
    }
    shell(restore);
    assertBrokenUntilRenewed();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp old/log/synced node/log",
        "rm node/log/seal-*; cp old/log/seal-* old/log/synced node/log"
      })
  void aRestoreOfContentsAloneIsSeenOnceTheSealHasBeenRenewed(String restore) throws Exception {
    live();
    shell(SAVE);
    try (Wal wal = open()) {
      write(wal);
      wal.seal().renew();
    }
    shell(restore + "; rm node/log/*2.wal");
    assertBrokenUntilRenewed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "node/log"})
  void theOriginalIsDoubtedWhenItIsMovedBack(String dir) throws Exception {
    live();
    shell("mv %1$s original; cp -a original %1$s".formatted(dir));
    live();
    shell("rm -r %1$s; mv original %1$s".formatted(dir));
    assertBrokenUntilRenewed();
  }

  @Test
  void aLinkThatIsTurnedBackToTheOriginalIsDoubted() throws Exception {
    shell("mkdir first; ln -s first node");
    live();
    shell("cp -a first second; ln -sfn second node");
    live();
    shell("ln -sfn first node");
    assertBrokenUntilRenewed();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        SAVE,
        "touch node/other; rm -f node/log/*.spare",
        "touch node/log/seal",
        ": > node/log/synced",
        "rm node/log/synced",
        "printf '\\0\\0\\0\\0\\0\\0\\0\\1' | dd of=node/log/synced conv=notrunc status=none"
      })
  void whatABackupOrACrashOrAPowerCutLeavesIsNoRestore(String event) throws Exception {
    live();
    live();
    shell(event);
    assertThat(live()).isFalse();
  }

  @Test
  void aChangeOfModeUnderARunningNodeIsForgotten() throws Exception {
    try (Wal wal = open()) {
      shell("chmod -R go-rwx node");
      write(wal);
      wal.seal().renew();
    }
    assertThat(live()).isFalse();
  }

  @Test
  void anOperatorVouchesForACopyByDeletingItsSeal() throws Exception {
    live();
    shell(SAVE + "; rm -r node; mv old node");
    assertThat(live()).isTrue();
    shell("rm node/log/seal-*");
    assertThat(live()).isFalse();
  }

  @Test
  void anOperatorCanVouchForAFolderWhoseOwnerIsSetBeforeEveryStart() throws Exception {
    String chown = "chown -R $(id -u) node";
    live();
    shell(chown);
    assertThat(live()).isTrue();
    shell("rm node/log/seal-*; " + chown);
    assertThat(live()).isFalse();

    shell(SAVE + "; rm -r node; cp -a old node; rm node/log/seal-*");
    assertThat(live()).as("a later restore").isTrue();
  }

  private void assertBrokenUntilRenewed() throws IOException {
    assertThat(live()).isTrue();
    try (Wal wal = open()) {
      assertThat(wal.seal().isBroken()).isTrue();
      wal.seal().renew();
    }
    assertThat(live()).isFalse();
  }

  /** Starts, writes and stops. Returns whether the seal was broken. */
  private boolean live() throws IOException {
    try (Wal wal = open()) {
      write(wal);
      return wal.seal().isBroken();
    }
  }

  private Wal open() throws IOException {
    Wal wal = new Wal(root.resolve("node/log"));
    wal.recover((position, payload) -> {});
    return wal;
  }

  private static void write(Wal wal) {
    wal.sync(wal.append(ByteBuffer.allocate(100)));
  }

  /** The pauses outlast a tick of the file system's clock. */
  private void shell(String script) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("sh", "-ec", "sleep 0.02; " + script + "; sleep 0.02")
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(shell.getInputStream()).isEmpty();
    assertThat(shell.waitFor()).isZero();
  }
}
