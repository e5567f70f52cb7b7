package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.files.Retry;
import org.branchgraph.files.Workspace;
import org.branchgraph.local.LocalCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import's first calls ride out an outage that is longer than the client's timeout. */
class ImportOutageTest {
  @AutoClose private static final LocalCluster CLUSTER = SyncCommandsTest.oneNode();

  @Test
  void theLookUpOfTheBranchWaitsAndSaysSo(@TempDir Path dir) throws Exception {
    Path file = Files.writeString(dir.resolve("reaches.csv"), "id,type\nr1,Reach\n");
    Path config = CLUSTER.clientConfig();

    Cli load =
        duringAnOutage(
            () -> Cli.run("import", "--entities", file, "--timeout", "2s", "--config", config));

    assertThat(load.exitCode()).as(load.err()).isZero();
    assertThat(load.err()).contains("waiting for the cluster");
    assertThat(load.out()).contains("Imported 1 entity");
  }

  @Test
  void theStartOfAWorkspaceWaits() throws Exception {
    Config config = Config.load(CLUSTER.clientConfig()).withTimeout(Duration.ofSeconds(2));
    try (Database db = Database.connect(config)) {
      Branch main = Retry.patiently(() -> db.branch("main"));

      try (Workspace workspace = duringAnOutage(() -> new Workspace(main))) {
        assertThat(workspace.entities(List.of("root"))).containsOnlyKeys("root");
      }
    }
  }

  /** The outage lasts until the work's first call has failed, however long that takes. */
  private static <T> T duringAnOutage(Callable<T> work) throws Exception {
    var task = new FutureTask<>(work);
    CLUSTER.nodes().getFirst().pause();
    try {
      Thread worker = Thread.ofPlatform().start(task);
      while (!task.isDone() && !isBetweenTries(worker)) {
        Thread.sleep(10);
      }
    } finally {
      CLUSTER.nodes().getFirst().resume();
    }
    return task.get();
  }

  private static boolean isBetweenTries(Thread worker) {
    StackTraceElement[] stack = worker.getStackTrace();
    for (int i = 1; i < stack.length; i++) {
      if (stack[i].getClassName().equals(Retry.class.getName())) {
        return stack[i - 1].getClassName().equals(LockSupport.class.getName());
      }
    }
    return false;
  }
}
