package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DealTest {
  private static Workload read(String name, Map<String, String> overrides) throws IOException {
    return WorkloadFile.read(Path.of("../../workloads", name), overrides);
  }

  @Test
  void allGeneratorsTogetherOfferWhatOneWould() throws IOException {
    for (String clients : List.of("3000", "100", "5", "null")) {
      Workload workload = read("whole-test.json", Map.of("separate_clients", clients));
      double[] alone = new Deal(workload, 1).sharesOf(0);
      assertThat(Arrays.stream(alone).sum()).isCloseTo(1, within(1e-9));
      assertThat(alone[0]).isCloseTo(workload.branches().mainShare(), within(1e-9));
      for (int parts : new int[] {2, 32, 200}) {
        var deal = new Deal(workload, parts);
        double[] together = new double[alone.length];
        for (int part = 0; part < parts; part++) {
          double[] shares = deal.sharesOf(part);
          Arrays.setAll(together, i -> together[i] + shares[i]);
        }
        assertThat(together).containsExactly(alone, within(1e-9));
      }
    }
  }

  @Test
  void theSharesAreThoseOfTheDraws() {
    double[] drawn = new double[50];
    var skew = new Skew(drawn.length, 0.8, 7, new SplittableRandom(1));
    IntStream.range(0, 1_000_000).forEach(i -> drawn[skew.next()] += 1e-6);
    assertThat(drawn).containsExactly(Skew.shares(drawn.length, 0.8, 7), within(0.002));
  }

  @Test
  void aForkIsSplitOnlyIfItIsTooMuchForOneGenerator() throws IOException {
    Workload workload = read("whole-test.json", Map.of());
    var few = new Deal(workload, 32);
    assertThat(IntStream.range(0, 3000).map(few::piecesOf)).containsOnly(1);
    var many = new Deal(workload, 200);
    assertThat(IntStream.range(0, 3000).filter(fork -> many.piecesOf(fork) > 1))
        .hasSizeBetween(1, 10);
    for (int part = 0; part < 200; part++) {
      assertThat(Arrays.stream(many.sharesOf(part)).sum()).isBetween(0.5 / 200, 2.5 / 200);
    }
  }

  @Test
  void pacedForksAreDealtEvenly() throws IOException {
    Workload workload =
        read("paced-night.json", Map.of("branches.count", "90", "separate_clients", "90"));
    var deal = new Deal(workload, 9);
    int[] forks = new int[9];
    IntStream.range(0, 90).forEach(fork -> forks[deal.firstOf(fork)]++);
    assertThat(forks).containsOnly(10);
  }
}
