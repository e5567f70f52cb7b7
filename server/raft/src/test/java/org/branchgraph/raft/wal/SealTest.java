package org.branchgraph.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The folder {@code node} is saved as {@code old}, written to, and handled with ordinary tools. The
 * file {@code tally} stands for the machine's memory, so deleting it is a boot.
 */
@Isolated("a child process briefly holds the sockets that other tests have just closed")
class SealTest {
  private static final String SAVE = "cp -a node old";

  @TempDir Path root;
  private boolean trustsDiskAfterBoot;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a old/. node",
        "cp -r old/. node",
        "tar -cf - -C old . | tar -xf - -C node",
        "tar -cf - -C old . | tar -xmf - -C node --overwrite",
        "rm node/log/*; cp -a old/log/* node/log",
        "rm -r node; mv old node",
        "rm -r node; cp -r old node; rm node/log/synced",
        "cp -a old/. node; rm tally",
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
  @ValueSource(strings = {"rm tally", ": > tally", ": > node/log/synced", "rm node/log/synced"})
  void aFolderThatCannotShowItsTallyIsDoubted(String event) throws Exception {
    live();
    shell(event);
    assertBrokenUntilRenewed();
  }

  @Test
  void anOriginalThatIsLongerThanTheCopyWhichReplacedItIsDoubted() throws Exception {
    live();
    shell(SAVE);
    for (int life = 0; life < 10; life++) {
      live();
    }
    shell("mv node original; mv old node");
    assertBrokenUntilRenewed();
    shell("rm -r node; mv original node");
    assertBrokenUntilRenewed();
  }

  @Test
  void aFolderIsDoubtedAfterTheNodeHasRunOnAnEmptyOne() throws Exception {
    live();
    shell("mv node original");
    assertThat(live()).isFalse();
    shell("rm -r node; mv original node");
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
        "chmod -R go-rwx node; chown -R $(id -u) node",
        SAVE + "; rm -r node; mv old node"
      })
  void aCurrentFolderIsTrustedWhateverWasDoneToItsFiles(String event) throws Exception {
    live();
    live();
    shell(event);
    assertThat(live()).isFalse();
  }

  @Test
  void theSwitchSkipsOnlyTheDoubtOfABoot() throws Exception {
    trustsDiskAfterBoot = true;
    live();
    shell(SAVE + "; rm tally");
    assertThat(live()).isFalse();

    shell("rm -r node; mv old node");
    assertThat(live()).isTrue();
    shell("rm tally");
    assertBrokenUntilRenewed();
  }

  @Test
  void aLogThatWasFoundShortStaysSoOverBootsUntilItIsRenewed() throws Exception {
    live();
    shell(SAVE);
    live();
    shell("rm -r node; mv old node");
    live();
    shell("rm tally");

    try (Wal wal = open()) {
      assertThat(wal.seal().isShort()).isTrue();
      wal.seal().renew();
    }
    shell("rm tally");
    try (Wal wal = open()) {
      assertThat(wal.seal().isShort()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"mv original node,true", "mv old node,false", "mv original node; rm tally,false"})
  void onlyTheCurrentFolderIsVouchedForAfterAStartOnAnEmptyOne(String mount, boolean vouched)
      throws Exception {
    live();
    shell(SAVE);
    live();
    shell("mv node original");
    live();
    live();
    shell("rm -r node; " + mount + "; cp -a node again");

    try (Wal wal = open()) {
      assertThat(wal.seal().wasOnlyAway()).isEqualTo(vouched);
      write(wal);
    }
    shell("rm -r node; mv again node");
    try (Wal wal = open()) {
      assertThat(wal.seal().wasOnlyAway()).isFalse();
    }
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
    Tallies tallies = new Tallies(root.resolve("tally"), null, trustsDiskAfterBoot);
    Wal wal =
        new Wal(
            new LocalFolder(root.resolve("node/log"), tallies, false), 1 << 16, 1, new Random());
    wal.recover((position, payload) -> {});
    return wal;
  }

  private static void write(Wal wal) {
    wal.sync(wal.append(ByteBuffer.allocate(100)));
  }

  private void shell(String script) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("sh", "-ec", script)
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(shell.getInputStream()).isEmpty();
    assertThat(shell.waitFor()).isZero();
  }
}
