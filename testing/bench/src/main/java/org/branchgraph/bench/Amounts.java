package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each amount that a transfer touched has changed by exactly what the committed
 * transfers moved. Each transfer sums to zero, so every branch then conserves its total.
 */
final class Amounts {
  private static final int ENTRY_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final int IDS_PER_READ = 1_000;
  private static final int WIDTH = 32;

  private record Batch(Branch branch, List<Integer> entities, Map<Integer, Long> moved) {}

  private Amounts() {}

  /**
   * Each process checks some entities for all. Returns how many amounts this one read.
   *
   * @param isFresh whether this run loaded the basin, so that the amounts before the mix are known
   */
  static long check(Scenarios scenarios, boolean isFresh, Team team, Findings findings) {
    Map<Integer, Map<Integer, Long>> movedByScenario = new HashMap<>();
    for (ByteString message : team.exchange("amounts", entriesByPart(scenarios, team.size()))) {
      for (ByteBuffer entries = message.asReadOnlyByteBuffer(); entries.hasRemaining(); ) {
        movedByScenario
            .computeIfAbsent(entries.getInt(), scenario -> new HashMap<>())
            .merge(entries.getInt(), entries.getLong(), Long::sum);
      }
    }
    List<Batch> batches = new ArrayList<>();
    movedByScenario.forEach(
        (scenario, moved) -> {
          Branch branch = scenarios.all().get(scenario).branch();
          moved.keySet().stream()
              .gather(Gatherers.windowFixed(IDS_PER_READ))
              .forEach(entities -> batches.add(new Batch(branch, entities, moved)));
        });
    // Or all the reads under way would wait for the leader of one large fork.
    Collections.shuffle(batches);
    Tasks.forEach(
        batches, WIDTH, batch -> check(batch, isFresh ? null : scenarios.base(), findings));
    return batches.stream().mapToLong(batch -> batch.entities.size()).sum();
  }

  private static List<ByteString> entriesByPart(Scenarios scenarios, int parts) {
    List<ByteString.Output> outputs = Stream.generate(ByteString::newOutput).limit(parts).toList();
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES);
    for (int scenario = 0; scenario < scenarios.all().size(); scenario++) {
      for (var moved : scenarios.all().get(scenario).moved().entrySet()) {
        entry.clear().putInt(scenario).putInt(moved.getKey()).putLong(moved.getValue());
        // A fork is checked in one place, in few reads. Main may be too large for that.
        int part = scenario == 0 ? moved.getKey() % parts : scenarios.checkerOf(scenario, parts);
        outputs.get(part).write(entry.array(), 0, ENTRY_BYTES);
      }
    }
    return outputs.stream().map(ByteString.Output::toByteString).toList();
  }

  private static List<Optional<Long>> read(Branch branch, List<String> ids) {
    return Patience.read(branch, tx -> tx.getMany(ids, false)).stream()
        .map(entity -> entity.map(Basin::amountOf))
        .toList();
  }

  private static void check(Batch batch, @Nullable Branch base, Findings findings) {
    List<String> ids = batch.entities.stream().map(Basin::id).toList();
    List<Optional<Long>> before =
        base == null
            ? Collections.nCopies(ids.size(), Optional.of(Basin.FIRST_AMOUNT))
            : read(base, ids);
    List<Optional<Long>> after = read(batch.branch, ids);
    for (int i = 0; i < ids.size(); i++) {
      long moved = batch.moved.getOrDefault(batch.entities.get(i), 0L);
      Optional<Long> expected = before.get(i).map(amount -> amount + moved);
      Optional<Long> found = after.get(i);
      if (expected.isEmpty() || !expected.equals(found)) {
        findings.add(
            "%s on %s has the amount %s, but the acknowledged transfers leave %s"
                .formatted(ids.get(i), batch.branch, found.orElse(null), expected.orElse(null)));
      }
    }
  }
}
