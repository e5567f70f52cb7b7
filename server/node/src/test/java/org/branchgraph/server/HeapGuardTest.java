package org.branchgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.server.lane.Lanes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapGuardTest {
  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseG1GC", "-XX:+UseSerialGC"})
  void aRequestThatHoldsAHundredTimesWhatItPaysForIsStopped(String collector) throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "--add-opens=java.base/jdk.internal.vm=ALL-UNNAMED",
                collector,
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Underpayer.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
        .contains("INVALID_ARGUMENT: the node's heap was nearly full", "the next one is served");
    assertThat(jvm.waitFor()).isZero();
  }

  static final class Underpayer {
    private static final int PIECE_BYTES = 10_000;

    private Underpayer() {}

    public static void main(String[] args) throws InterruptedException, IOException {
      HeapBudget budget = new HeapBudget(Runtime.getRuntime().maxMemory());
      HeapGuard.start(budget);
      Lanes lanes = new Lanes(1, 1);
      lanes.start();
      Lane lane = lanes.all().getFirst();
      Account account = budget.open();
      try (account) {
        fill(account);
      } catch (Failure failure) {
        Failure told = lane.submit(() -> account.verdictOn(failure, lane.deadline(600_000))).join();
        System.out.println(told.kind() + ": " + told.getMessage());
      } finally {
        lanes.close();
      }
      while (!budget.openForExtras().tryCover(PIECE_BYTES)) {
        Thread.sleep(10);
      }
      budget.open().keep(budget.heapBytes() / 4);
      System.out.println("the next one is served");
    }

    /** It keeps every other piece, as fast as it can. */
    private static void fill(Account account) {
      for (List<byte[]> held = new ArrayList<>(); ; ) {
        account.keep(PIECE_BYTES / 100);
        held.add(new byte[PIECE_BYTES]);
        held.set(held.size() - 1, held.getLast().clone());
      }
    }
  }
}
